/*
 * A grant that its handset does not take: one controller, and one grantee whose polls may arrive
 * while the answers are lost or late. lease.pml covers elections, in which the controller may
 * leave any request unanswered; this model covers which requests it leaves unanswered.
 *
 * Time passes in ticks, and every deadline is a countdown in true time.
 *
 * Checked: the controller ends no lease that is in use, and it keeps the floor for at most two
 * leases after the grant or the last renewal by a handset that holds it.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define LEASE 3

/* A message carries what is left of a lease that began when the request was sent; 0 is no message. */
byte request_lease, answer_lease;
bool is_request_holding;

byte talker_lease;        /* the handset holds the floor while this is positive */
bool has_held;

byte lease_wait = LEASE;  /* ticks until every lease that was sent has expired */
byte offer_wait = LEASE;  /* ticks for which a request without `holding` gets a new lease */
byte offered_lease;       /* the latest such lease, which the controller may send again */
byte unused_ticks;        /* since the grant or the last request with `holding` */
bool is_ended;

inline count_down(ticks) { ticks = (ticks > 0 -> ticks - 1 : 0) }

#ifdef WITHOUT_OFFER_LIMIT
#define may_offer true
#else
#define may_offer (offer_wait > 0)
#endif

active proctype run_talker() {
  do
  :: d_step { !has_held || talker_lease > 0 -> request_lease = LEASE; is_request_holding = has_held }
  :: d_step { /* Another gateway resumes the request, without knowing of the hold. */
       request_lease = LEASE; is_request_holding = false
     }
  :: d_step { /* A grant or renewal arrives. Expiry is final. */
       answer_lease > talker_lease && (!has_held || talker_lease > 0) ->
       assert(!is_ended);
       talker_lease = answer_lease; has_held = true
     }
  od
}

active proctype run_controller() {
  do
  :: d_step { /* Time passes, except while the expiry is due. */
       lease_wait > 0 ->
       count_down(request_lease); count_down(answer_lease); count_down(talker_lease);
       count_down(lease_wait); count_down(offer_wait); count_down(offered_lease);
       unused_ticks++;
       assert(unused_ticks <= 2 * LEASE)
     }
  :: d_step {
       !is_ended && request_lease > 0 && is_request_holding ->
       answer_lease = request_lease; request_lease = 0;
       lease_wait = LEASE; offer_wait = LEASE; unused_ticks = 0
     }
  :: d_step {
       !is_ended && request_lease > 0 && !is_request_holding && may_offer ->
       offered_lease = request_lease; request_lease = 0;
#ifndef WITHOUT_LEASE_WAIT_AFTER_OFFER
       lease_wait = LEASE
#endif
     }
  :: d_step { !is_ended -> answer_lease = offered_lease }
  :: d_step { offer_wait = 0 } /* The polls show that no answer arrives. */
  :: d_step { lease_wait == 0 -> assert(talker_lease == 0); is_ended = true }
  od
}
