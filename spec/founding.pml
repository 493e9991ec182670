/*
 * The creation of a pinned range in a running overlay. Any server of the site may be asked to found it,
 * at any time, and may crash. A founder marks itself, asks every other server of the site, and creates
 * the first replica only if each has answered that it neither has a replica nor is marked.
 * Answers may be delayed without bound. The servers of the site are assumed to know each other.
 *
 * Checked (P1): the range is created at most once, so one log decides its floor.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define SERVER_COUNT 3
#define ALL_SERVERS 7

bool is_founding[SERVER_COUNT], has_replica[SERVER_COUNT];
byte vacant_servers[SERVER_COUNT]; /* bit set of the servers that have answered so in this attempt */
byte creation_count;

#ifdef WITHOUT_FOUNDING_MARK
#define is_vacant(server) (!has_replica[server])
#else
#define is_vacant(server) (!has_replica[server] && !is_founding[server])
#endif

#ifdef WITHOUT_EVERY_ANSWER
#define has_enough_answers ((vacant_servers[self] & (vacant_servers[self] - 1)) != 0)
#else
#define has_enough_answers (vacant_servers[self] == ALL_SERVERS)
#endif

#define ask_server(peer) \
  d_step { is_founding[self] && is_vacant(peer) -> vacant_servers[self] = vacant_servers[self] | (1 << peer) }

active [SERVER_COUNT] proctype run_server() {
  byte self = _pid;
  do
  :: d_step { !is_founding[self] && !has_replica[self] -> is_founding[self] = true; vacant_servers[self] = 1 << self }
  :: ask_server(0)
  :: ask_server(1)
  :: ask_server(2)
  :: d_step { is_founding[self] = false; vacant_servers[self] = 0 } /* A refusal, a timeout or a crash. */
  :: d_step {
       is_founding[self] && has_enough_answers ->
       has_replica[self] = true; is_founding[self] = false; creation_count++;
       assert(creation_count == 1)
     }
  od
}
