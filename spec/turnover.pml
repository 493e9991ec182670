/*
 * The two ways to shorten the wait after a release. The controller takes the earlier of their results, so each must
 * be safe by itself. Checked (P1): no frame is playable once the next hold has started.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 *
 * 1. The sole forwarder: one talker, two forwarding replicas, and the controller.
 *
 * A forwarder converts a frame's expiry to its own clock, which moves it earlier by an unknown amount.
 * If the talker has used only one forwarder, its release passes through that one, which reports when
 * its own stamps expire. The controller then waits only that long. lease.pml checks the full wait.
 *
 * A restarted process has new session keys and another instance ID, so it counts as forwarder 1.
 * Every deadline is a countdown in true time. Any message may be lost, or delayed without bound.
 */

#define FRAME_LIFETIME 3
#define MAX_SAVING 1 /* The talker permits the wait to be shortened by this much. */
#define NO_FENCE 255

byte talker_expiry;   /* of the last captured frame */
byte sent_expiry[2];  /* of the latest frame that is, or may still be, on its way to each forwarder */
bool is_released;
bool names_forwarder; /* The release says that only forwarder 0 has frames. */

byte stamped;         /* the latest expiry that forwarder 0 remembers */
byte fence = NO_FENCE;

byte playable;        /* the latest expiry of any forwarded frame */
bool is_waiting;
byte turnover_wait;

#define maximum(a, b) (a > b -> a : b)
inline count_down(ticks) { ticks = (ticks > 0 && ticks != NO_FENCE -> ticks - 1 : ticks) }

#ifdef WITHOUT_SOLE_FORWARDER
#define is_sole_forwarder true
#else
#define is_sole_forwarder (sent_expiry[1] == 0)
#endif

#define early_expiry (talker_expiry > MAX_SAVING -> talker_expiry - MAX_SAVING : 0)

#ifdef WITHOUT_EARLY_EXPIRY_AT_FAILOVER
#define failover_expiry talker_expiry
#else
#define failover_expiry (names_forwarder -> early_expiry : talker_expiry)
#endif

inline accept_at_first(loss) {
  sent_expiry[0] > loss ->
  expiry = sent_expiry[0] - loss;
  expiry = (expiry > fence -> fence : expiry);
  stamped = maximum(stamped, expiry); playable = maximum(playable, expiry); expiry = 0
}

inline shorten_release(loss) {
  names_forwarder && !is_waiting ->
  turnover_wait = (talker_expiry > loss -> talker_expiry - loss : 0);
#ifndef WITHOUT_STAMPED_EXPIRY
  turnover_wait = maximum(turnover_wait, stamped);
#endif
#ifndef WITHOUT_SAVING_LIMIT
  turnover_wait = maximum(turnover_wait, early_expiry);
#endif
#ifndef WITHOUT_FENCE
  fence = turnover_wait;
#endif
  is_waiting = true
}

proctype run_sole_forwarder() {
  byte expiry;
  do
  :: d_step {
       count_down(talker_expiry); count_down(sent_expiry[0]); count_down(sent_expiry[1]); count_down(stamped);
       count_down(fence); count_down(playable); count_down(turnover_wait)
     }
  :: d_step { !is_released -> talker_expiry = FRAME_LIFETIME }
  :: d_step { sent_expiry[0] = talker_expiry }
  :: d_step { sent_expiry[1] = maximum(sent_expiry[1], failover_expiry) }
  :: d_step { !is_released -> is_released = true; names_forwarder = is_sole_forwarder }
  :: d_step { accept_at_first(0) }
  :: d_step { accept_at_first(1) }
  :: d_step { playable = maximum(playable, sent_expiry[1]) }
#ifdef WITHOUT_STATE_THAT_OUTLASTS_REPLICA
  :: d_step { stamped = 0; fence = NO_FENCE } /* Its replica is replaced. */
#endif
  :: d_step { shorten_release(0) }
  :: d_step { shorten_release(1) }
  :: d_step { shorten_release(2) }
  :: d_step { is_released && !is_waiting -> is_waiting = true; turnover_wait = talker_expiry }
  :: d_step { is_waiting && turnover_wait == 0 -> assert(playable == 0) }
  od
}

/*
 * 2. The confirmed end: one talker, two servers that can forward to each other, one listener, and the controller.
 *
 * The talker seals its burst with the list of servers to which it has sent frames. A server reports once each listener
 * to which it has sent frames has confirmed the end. Its report lists the servers to which it has sent frames, and it
 * takes no new recipient afterwards. The next hold starts when every listed server has reported.
 *
 * The frames never expire here, so a server that would report "not before they expire" does not report at all. Servers
 * and the listener restart at any time, which loses their state and the datagrams on their way to them. The listener
 * subscribes and departs at any time, and a burst can pause and resume. Any message may be lost, repeated, or delayed
 * without bound. A frame that the listener has handed to its output can play there until the next tick.
 */

bool is_sealed, is_in_seal[2], is_on_talker_link[2];

bool has_frame[2], is_fenced[2], has_restarted[2];
bool has_sent_to_server[2], is_on_server_link[2];
bool has_sent_to_listener[2], is_on_listener_link[2], has_confirmation[2];
bool has_untracked_copy[2];  /* A frame has gone to a recipient whose confirmation cannot be trusted or obtained. */
bool knows_output_delay[2];  /* The confirmation said that a frame is still in the output. */

bool has_report[2], report_lists_server[2];
bool is_next_hold_delayed, has_next_hold_started;

bool listener_has_frame, is_in_output, has_confirmed, confirmation_has_delay;

#define is_resolved(server) (has_report[server] && (!report_lists_server[server] || has_report[1 - server]))
#ifdef WITHOUT_REPORTS_OF_LISTED_SERVERS
#define is_covered(server) (!is_in_seal[server] || has_report[server])
#else
#define is_covered(server) (!is_in_seal[server] || is_resolved(server))
#endif

inline send_from_talker(server) {
#ifndef WITHOUT_SEAL
  !is_sealed ->
#endif
  is_on_talker_link[server] = true; is_in_seal[server] = is_in_seal[server] || !is_sealed
}

inline send_to_server(server) {
#ifdef WITHOUT_FENCE_TOWARD_SERVERS
  has_frame[server] ->
#elif defined(WITHOUT_DISTRUST_OF_NEW_PROCESS)
  has_frame[server] && (!is_fenced[server] || report_lists_server[server]) ->
#else
  has_frame[server] && (!is_fenced[server] || report_lists_server[server] && !has_restarted[1 - server]) ->
  has_untracked_copy[server] = has_untracked_copy[server] || has_restarted[1 - server];
#endif
  is_on_server_link[1 - server] = true; has_sent_to_server[server] = true
}

inline send_to_listener(server) {
#ifdef WITHOUT_FENCE_TOWARD_LISTENERS
  has_frame[server] ->
#else
  has_frame[server] && !is_fenced[server] ->
#endif
  is_on_listener_link[server] = true; has_sent_to_listener[server] = true
}

inline remove_subscriber(server) {
#ifndef WITHOUT_DEPARTED_SUBSCRIBERS
  has_untracked_copy[server] = has_untracked_copy[server] || has_sent_to_listener[server] && !has_confirmation[server];
#endif
  has_sent_to_listener[server] = false; has_confirmation[server] = false
}

#ifdef WITHOUT_CONFIRMATIONS
#define is_settled(server) true
#else
#define is_settled(server) (!has_sent_to_listener[server] || has_confirmation[server])
#endif

#ifdef WITHOUT_WAIT_AFTER_RESTART
#define knows_all_copies(server) (!has_untracked_copy[server])
#else
#define knows_all_copies(server) (!has_untracked_copy[server] && !has_restarted[server])
#endif

inline report_end(server) {
  is_sealed && !is_fenced[server] && is_settled(server) && knows_all_copies(server) ->
  is_fenced[server] = true; has_report[server] = true; report_lists_server[server] = has_sent_to_server[server];
#ifndef WITHOUT_OUTPUT_DELAY
  is_next_hold_delayed = is_next_hold_delayed || knows_output_delay[server]
#endif
}

inline restart_server(server) {
  has_restarted[server] = true; has_frame[server] = false; is_fenced[server] = false;
  has_sent_to_server[server] = false; has_sent_to_listener[server] = false; has_confirmation[server] = false;
  has_untracked_copy[server] = false; knows_output_delay[server] = false;
  is_on_talker_link[server] = false; is_on_server_link[server] = false
}

inline step_server(server) {
  if
  :: d_step { send_from_talker(server) }
  :: d_step { is_on_talker_link[server] || is_on_server_link[server] -> has_frame[server] = true }
  :: d_step { send_to_server(server) }
  :: d_step { send_to_listener(server) }
  :: d_step { is_on_listener_link[server] -> listener_has_frame = true }
  :: d_step {
       has_confirmed ->
       has_confirmation[server] = true; knows_output_delay[server] = knows_output_delay[server] || confirmation_has_delay
     }
  :: d_step { remove_subscriber(server) }
  :: d_step { report_end(server) }
  :: d_step { restart_server(server) }
#ifdef WITHOUT_STATE_THAT_OUTLASTS_PAUSE
  :: d_step { !is_sealed -> has_untracked_copy[server] = false } /* The burst resumes. */
#endif
  fi
}

proctype run_confirmed_end() {
  do
  :: step_server(0)
  :: step_server(1)
  :: d_step { !is_sealed -> is_sealed = true }
#ifdef WITHOUT_FINAL_CONFIRMATION
  :: d_step { listener_has_frame -> is_in_output = true }
#else
  :: d_step { listener_has_frame && !has_confirmed -> is_in_output = true }
#endif
  :: d_step { !has_confirmed -> has_confirmed = true; confirmation_has_delay = is_in_output }
  :: d_step { /* The listener restarts, and has new sessions. */
       remove_subscriber(0); remove_subscriber(1); is_on_listener_link[0] = false; is_on_listener_link[1] = false;
       listener_has_frame = false; is_in_output = false; has_confirmed = false; confirmation_has_delay = false
     }
  :: d_step { /* A tick. */
       is_in_output = false; confirmation_has_delay = false; is_next_hold_delayed = false;
       knows_output_delay[0] = false; knows_output_delay[1] = false
     }
  :: d_step { is_sealed && is_covered(0) && is_covered(1) && !is_next_hold_delayed -> has_next_hold_started = true }
  :: d_step { has_next_hold_started -> assert(!is_in_output) }
  od
}

/*
 * 3. The withheld grant: the next grant commits before the previous burst is over, and a higher priority may overtake it.
 *
 * A controller that has committed a grant and has not sent it returns the grantee to the queue without asking it.
 * Nothing is then awaited but the end of the previous burst, whose confirmation stays valid until a grant is sent.
 * The epoch changes at any time. A proposal then commits before the new controller acts, or never.
 * A grant may be delayed without bound, so a token may be in use from its first transmission on.
 */

#define MAX_TOKEN 3

byte token;            /* Token 0 is that of the previous burst. */
bool is_held;
byte used_tokens = 1;  /* a bit for each token that a talker may use, or whose frames may play */
bool is_waiting_for_end = true;

bool is_withheld, is_requeue_proposed, is_inquiry_open = true; /* These are valid within one epoch. */

proctype run_withheld_grant() {
  do
  :: d_step { used_tokens = used_tokens & ~1 } /* The last listener finishes the previous burst. */
  :: d_step { is_inquiry_open && (used_tokens & 1) == 0 -> is_waiting_for_end = false } /* The last report arrives. */
  :: d_step { !is_held && token < MAX_TOKEN -> token++; is_held = true; is_withheld = true }
  :: d_step { /* The controller sends the grant. */
#ifndef WITHOUT_END_OF_OFFERS_AT_REQUEUE
       !is_requeue_proposed &&
#endif
       is_held && !is_waiting_for_end ->
       assert((used_tokens & ~(1 << token)) == 0);
       used_tokens = used_tokens | 1 << token;
#ifndef WITHOUT_RECORD_OF_TRANSMISSION
       is_withheld = false;
#endif
#ifndef WITHOUT_END_OF_INQUIRY_AT_TRANSMISSION
       is_inquiry_open = false
#endif
     }
  :: d_step { is_held && is_withheld -> is_requeue_proposed = true }
  :: d_step { is_requeue_proposed -> is_held = false; is_requeue_proposed = false }
  :: d_step { is_held && !is_requeue_proposed -> is_held = false; is_waiting_for_end = true } /* Any other end. */
  :: d_step { /* All frames of the ended holds expire. */
       is_waiting_for_end -> used_tokens = used_tokens & (is_held -> 1 << token : 0); is_waiting_for_end = false
     }
  :: d_step { /* A new epoch starts. */
       is_requeue_proposed = false; is_inquiry_open = false;
#ifdef WITHOUT_DISTRUST_OF_EARLIER_EPOCH
       is_withheld = is_held
#else
       is_withheld = false
#endif
     }
  od
}

init {
  if
  :: run run_withheld_grant()
  :: run run_sole_forwarder()
  :: run run_confirmed_end()
  fi
}
