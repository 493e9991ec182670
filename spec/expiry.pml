/*
 * The floor of a private call that expires and is created again. The expiry follows wall clocks, so it
 * may come at any moment. lease.pml covers the holds of one floor; this model covers what must outlast it.
 *
 * Checked: each grant has a higher token than all earlier ones, and follows the end of the previous hold and
 * the expiry of its frames, also on a leader that has restored a snapshot without the floor.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define LIFETIME 2
#define MAX_TOKEN 4

/* Replicated. A missing floor has token 0. */
byte token, removed_token;
bool is_held;

byte hold_wait; /* the leader's ticks until the next hold may start */

/* What the handsets experience. */
byte highest_token, frame_ticks;
bool is_talking;

inline count_down(ticks) { ticks = (ticks > 0 -> ticks - 1 : 0) }

#ifdef WITHOUT_IDLE_CHECK
#define may_remove true
#else
#define may_remove (!is_held)
#endif

active proctype run_range() {
  do
  :: d_step { count_down(hold_wait); count_down(frame_ticks) }
  :: d_step { /* A grant. */
       !is_held && hold_wait == 0 && highest_token < MAX_TOKEN ->
       token = (token == 0 -> removed_token : token) + 1;
       assert(token > highest_token && !is_talking && frame_ticks == 0);
       highest_token = token; is_held = true; is_talking = true
     }
  :: d_step { is_held -> is_held = false; is_talking = false; frame_ticks = LIFETIME; hold_wait = LIFETIME }
  :: d_step { /* The call expires. */
       token > 0 && may_remove ->
#ifndef WITHOUT_REMOVED_TOKEN
       removed_token = token;
#endif
#ifdef WITHOUT_ARBITER_RETENTION
       hold_wait = 0;
#endif
       token = 0; is_held = false
     }
  :: d_step { /* A replica restores a snapshot, and becomes the leader. */
#ifdef WITHOUT_WAIT_AFTER_SNAPSHOT
       hold_wait = (token > 0 -> LIFETIME : 0)
#else
       hold_wait = LIFETIME
#endif
     }
  od
}
