/*
 * The range that is pinned to one server. No peer can tell that server that its disk is old or empty, so every
 * start begins a new generation. The process may crash at any time, and start on any earlier state of its disk.
 *
 * Other servers may have become a majority of the range since that disk was copied, and may be cut off from it.
 * They may also hand the range back. So only the process that began a generation grants in it.
 *
 * Time passes in ticks. wall_clock is the Unix time, which is assumed not to go back across a restart.
 *
 * Checked (P1): tokens strictly increase, and no grant is sent while an earlier lease runs.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define LEASE 2
#define MAX_TIME 9
#define TOKENS_PER_GENERATION 3

byte wall_clock = 1;
byte generation, token;            /* on the disk */
byte copied_generation, copied_token;

byte peer_generation, peer_token;  /* on the other servers */

byte own_generation;               /* that which this process began, or 0 */
byte start_wait = 1;               /* ticks until a started process may begin its generation */
byte lease_wait;                   /* ticks until the process may grant */

/* History variables. */
byte highest_token, holder_lease;

inline count_down(ticks) { ticks = (ticks > 0 -> ticks - 1 : 0) }

inline restart_process() {
  own_generation = 0; lease_wait = 0;
#ifndef WITHOUT_START_DELAY
  start_wait = 1
#endif
}

inline grant_floor(last_token) {
  last_token++;
  assert(last_token > highest_token && holder_lease == 0);
  highest_token = last_token; holder_lease = LEASE
}

#ifdef WITHOUT_GENERATION_CHECK
#define is_serving (own_generation != 0)
#else
#define is_serving (own_generation != 0 && own_generation == generation)
#endif

active proctype run_voter() {
  do
  :: d_step {
       wall_clock < MAX_TIME ->
       wall_clock++; count_down(start_wait); count_down(lease_wait); count_down(holder_lease)
     }
  :: d_step { copied_generation = generation; copied_token = token }
  :: d_step { restart_process() }
  :: d_step { generation = copied_generation; token = copied_token; restart_process() }
  :: d_step { generation = 0; token = 0; restart_process() }
  :: d_step { is_serving -> peer_generation = generation; peer_token = token }
  :: d_step {
       peer_generation != 0 && peer_generation != generation && peer_generation != own_generation ->
       generation = peer_generation; token = peer_token
     }
#ifdef WITHOUT_SOLE_GRANTOR
  :: d_step { /* The peers know of every grant, but a restored disk does not know of them. */
       peer_generation != 0 && peer_token == highest_token && holder_lease == 0 && generation != peer_generation ->
       grant_floor(peer_token)
     }
#endif
  :: d_step {
       own_generation == 0 && start_wait == 0 && generation < 2 * MAX_TIME ->
#ifndef WITHOUT_NEW_GENERATION
       generation = (generation < wall_clock -> wall_clock : generation + 1);
       token = generation * TOKENS_PER_GENERATION;
#endif
#ifndef WITHOUT_LEASE_WAIT
       lease_wait = LEASE;
#endif
       own_generation = (generation > 0 -> generation : 1); generation = own_generation
     }
  :: d_step {
       is_serving && lease_wait == 0 && token + 1 < (generation + 1) * TOKENS_PER_GENERATION ->
       grant_floor(token); lease_wait = LEASE
     }
  od
}
