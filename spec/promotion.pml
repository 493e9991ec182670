/*
 * The leader's choice of the next voters of one range among five servers. recovery.pml shows that a
 * joint configuration is safe; this model shows which ones a leader may keep.
 *
 * Any learners may be ready at once, and the placement may prefer any three servers. A leader that is no
 * incoming voter keeps the joint configuration until a successor has warmed up. Any other leaves it at once.
 *
 * Checked (P5): a joint configuration that is kept has a quorum after the failure of any one server.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define SERVER_COUNT 5
#define ALL_SERVERS 31

/* Sets of servers are bit sets. outgoing is empty outside a joint configuration. */
byte incoming = 7;
byte outgoing;
byte leader;

#define contains(set, server) (((set) >> (server)) & 1)
#define count_servers(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define has_majority_without(set, server) (2 * (count_servers(set) - contains(set, server)) > count_servers(set))

#ifdef WITHOUT_ADDITION_FIRST
#define may_promote(next) true
#else
#define may_promote(next) (count_servers(incoming) == 3 || ((next) & incoming) == incoming)
#endif

active proctype change_voters() {
  byte next, server;
  do
  :: atomic { /* Promote learners, and demote the voters that they replace. */
       outgoing == 0 -> select (next : 1 .. ALL_SERVERS);
       if
       :: count_servers(next) == 3 && next != incoming && may_promote(next) -> outgoing = incoming; incoming = next
       :: else
       fi;
       next = 0
     }
  :: atomic { /* Suspend a follower. */
       outgoing == 0 && count_servers(incoming) == 3 -> select (server : 0 .. SERVER_COUNT - 1);
       if
       :: contains(incoming, server) && server != leader -> outgoing = incoming; incoming = incoming - (1 << server)
       :: else
       fi;
       server = 0
     }
  :: outgoing != 0 && contains(incoming, leader) -> outgoing = 0
  :: atomic { /* Transfer the leadership. A leader that is outgoing has waited for that. */
       if
       :: !contains(incoming, leader) ->
          for (server : 0 .. SERVER_COUNT - 1) {
            assert(has_majority_without(incoming, server) && has_majority_without(outgoing, server))
          }
       :: else
       fi;
       select (server : 0 .. SERVER_COUNT - 1);
       leader = (contains(incoming, server) -> server : leader); server = 0
     }
  od
}
