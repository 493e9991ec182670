/*
 * The shortened wait after a release: one talker, two forwarding replicas, and the controller.
 *
 * A forwarder converts a frame's expiry to its own clock, which moves it earlier by an unknown amount.
 * If the talker has used only one forwarder, its release passes through that one, which reports when
 * its own stamps expire. The controller then waits only that long. lease.pml checks the full wait.
 *
 * A restarted process has new session keys and another instance ID, so it counts as forwarder 1.
 * Every deadline is a countdown in true time. Any message may be lost, or delayed without bound.
 *
 * Checked (P1): no frame is playable once the next hold has started.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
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

active proctype run_group() {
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
