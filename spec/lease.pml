/*
 * Lease, epoch fence and frame expiry of one group: two controllers, two talkers, one listener.
 *
 * Raft is abstracted to a register (log_*) that only the controller of the current epoch can
 * write; recovery.pml checks that abstraction. A deposed controller is never told, so it keeps
 * acting on its old state. Any message may be lost, or delayed without bound.
 *
 * Time passes in ticks, and every deadline is a countdown in true time. The handsets' clocks are
 * the slowest permitted: their countdowns last DRIFT ticks longer than they believe.
 *
 * Checked (P1): holds never overlap, tokens increase, and no superseded frame is played.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define LEASE 2
#define FRAME_LIFETIME 1
#define DRIFT 1
#define MAX_EPOCH 3
#define MAX_TOKEN 3
#define NOBODY 2

#ifdef WITHOUT_DRIFT_MARGIN
#define MARGIN 0
#else
#define MARGIN DRIFT
#endif

mtype = { SENT, CONFIRMING, ANSWERED };

typedef Controller {
  byte epoch;          /* 0 until elected */
  byte token;
  byte holder = NOBODY;
  byte lease_wait;     /* ticks until the holder's lease has certainly expired */
  byte turnover_wait;  /* ticks until the previous hold's frames have certainly expired */
  bool expiry_proposed
};

/* A talker, and its one request or renewal in flight. */
typedef Talker {
  byte token;          /* of the current or last hold */
  byte lease;          /* ticks left; the talker holds the floor while this is positive */
  mtype stage;         /* 0 if nothing is in flight */
  byte nonce_lease;    /* what is left of a lease that began when the message was sent */
  byte answer_epoch;
  byte answer_token
};

Controller controllers[2];
Talker talkers[2];

byte log_epoch, log_token, log_holder = NOBODY;
byte frame_token, frame_lifetime;  /* one frame in flight to a listener that hears nothing else */
byte latest_token;                 /* of the hold that started last, in true time */

inline count_down(ticks) { ticks = (ticks > 0 -> ticks - 1 : 0) }

inline count_down_node(index) {
  count_down(controllers[index].lease_wait);
  count_down(controllers[index].turnover_wait);
  count_down(talkers[index].lease);
  count_down(talkers[index].nonce_lease)
}

active proctype advance_time() {
  do
  :: d_step { count_down_node(0); count_down_node(1); count_down(frame_lifetime) }
  od
}

#ifdef WITHOUT_FRAME_EXPIRY
#define is_frame_playable (frame_token > 0)
#else
#define is_frame_playable (frame_lifetime > 0)
#endif

active proctype play_frames() {
  do
  :: d_step { is_frame_playable -> assert(frame_token == latest_token) }
  od
}

#define talker talkers[talker_index]
#define controller controllers[controller_index]

#ifdef WITHOUT_EPOCH_FENCE
#define is_epoch_confirmed true
#else
#define is_epoch_confirmed (talker.answer_epoch == log_epoch)
#endif

#ifdef WITHOUT_NONCE
#define granted_lease (LEASE + DRIFT)
#else
#define granted_lease talker.nonce_lease
#endif

proctype run_talker(byte talker_index) {
  do
  :: d_step { /* Send a request or a renewal; the previous one is lost. */
       talker.stage = SENT; talker.nonce_lease = LEASE + DRIFT;
       talker.answer_epoch = 0; talker.answer_token = 0
     }
  :: d_step { /* A quorum confirms the epoch of the answering controller (ReadIndex). */
       talker.stage == CONFIRMING && is_epoch_confirmed ->
       talker.stage = ANSWERED; talker.answer_epoch = 0
     }
  :: d_step { /* A grant arrives. */
       talker.stage == ANSWERED && talker.answer_token > talker.token && granted_lease > 0 ->
       assert(talkers[1 - talker_index].lease == 0);
       assert(talker.answer_token > latest_token);
       talker.token = talker.answer_token; latest_token = talker.token; talker.lease = granted_lease
     }
  :: d_step { /* A renewal arrives. Expiry and release are final. */
       talker.stage == ANSWERED && talker.answer_token == talker.token && talker.lease > 0 ->
       talker.lease = granted_lease
     }
  :: d_step { talker.lease > 0 -> frame_token = talker.token; frame_lifetime = FRAME_LIFETIME + DRIFT }
  :: d_step { talker.lease > 0 -> talker.lease = 0 } /* Release. */
  od
}

#define can_commit (controller.epoch > 0 && controller.epoch == log_epoch)
#define has_holder (controller.holder != NOBODY)
#define holding_talker talkers[controller.holder]
#define has_released (holding_talker.token == controller.token && holding_talker.lease == 0)

#ifdef WITHOUT_RENEWAL_REFUSAL
#define accepts_renewal true
#else
#define accepts_renewal (!controller.expiry_proposed)
#endif

inline commit_grant(talker_index) {
  can_commit && !has_holder && log_token < MAX_TOKEN ->
  log_token++; log_holder = talker_index;
  controller.token = log_token; controller.holder = log_holder; controller.lease_wait = LEASE + MARGIN
}

proctype run_controller(byte controller_index) {
  do
  :: d_step { /* Win an election or receive the leadership. It acts before its own first commit. */
       log_epoch < MAX_EPOCH ->
       log_epoch++;
       controller.epoch = log_epoch;
#ifndef WITHOUT_APPLIED_LOG
       controller.token = log_token; controller.holder = log_holder;
#endif
       controller.lease_wait = LEASE + MARGIN; controller.turnover_wait = FRAME_LIFETIME + MARGIN;
#ifdef WITHOUT_LEASE_WAIT_AFTER_ELECTION
       controller.lease_wait = 0;
#endif
#ifdef WITHOUT_TURNOVER_WAIT_AFTER_ELECTION
       controller.turnover_wait = 0;
#endif
#ifndef WITHOUT_EXPIRY_RESET_AFTER_ELECTION
       controller.expiry_proposed = false
#endif
     }
  :: d_step { commit_grant(0) }
  :: d_step { commit_grant(1) }
  :: d_step { /* Receive the holder's request or renewal, and start to confirm the epoch. */
       has_holder && holding_talker.stage == SENT && controller.turnover_wait == 0 && accepts_renewal ->
       controller.lease_wait = LEASE + MARGIN;
       holding_talker.stage = CONFIRMING;
       holding_talker.answer_epoch = controller.epoch; holding_talker.answer_token = controller.token
     }
  :: d_step { has_holder && controller.lease_wait == 0 -> controller.expiry_proposed = true }
  :: d_step { /* Commit the end of the hold. */
       can_commit && has_holder && (controller.expiry_proposed || has_released) ->
       log_holder = NOBODY; controller.holder = NOBODY; controller.expiry_proposed = false;
       controller.lease_wait = 0; controller.turnover_wait = FRAME_LIFETIME + MARGIN
     }
  od
}

init {
  atomic { run run_talker(0); run run_talker(1); run run_controller(0); run run_controller(1) }
}
