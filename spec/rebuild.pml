/*
 * The rebuild of a site's pinned range on two servers. recovery.pml shows that either voter may begin a new generation
 * alone; this model shows when it does so, and that the other does not continue the old one or begin a second.
 *
 * A server reports the absence of a replica that it does not run. A report may be delayed without bound, and duplicated.
 * Either server restarts at any time: on its disk, on an empty one, or on an old copy while the other is not on one.
 * There is no gossip. With WITH_OPERATOR, a forced recovery may also rebuild the range while both voters are intact.
 *
 * Checked (P1, P2): two generations never have a quorum at once, and without an operator, none has one after a later one.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define MAX_REPLICA_ID 7
#define MAX_RESTARTS 4

#if defined(WITH_OPERATOR) || defined(WITHOUT_CHECK_OF_REPLACEMENT)
#define HAS_OPERATOR
#endif

mtype = { SOLE_VOTER, LEARNER, PAIRED_VOTER };

typedef Disk {
  byte replica_id;  /* zero without a replica */
  byte generation;  /* the ID of its first replica */
  mtype role;
  byte peer_id;
  byte peer_boot_id /* the process to which peer_id was assigned */
}

typedef Process {
  byte boot_id;
  byte removed_id;  /* the highest replica ID that it has deleted */
  bool is_recovering;
  bool is_on_old_disk
}

typedef Absence { byte replica_id; byte boot_id; bool is_removed }

Disk disks[2], copies[2];
Process servers[2];
Absence absences[2]; /* the report that each server may still receive */
byte last_replica_id = 2, restart_count, newest_serving_generation;

#define peer (1 - self)
#define is_running(server, expected_role) (disks[server].role == expected_role && !servers[server].is_recovering)
#define runs_peer_replica(server) (disks[server].peer_id != 0 && disks[server].peer_id == disks[1 - (server)].replica_id)
#define has_quorum(server) (is_running(server, SOLE_VOTER) || \
  is_running(server, PAIRED_VOTER) && runs_peer_replica(server) && is_running(1 - (server), PAIRED_VOTER))

#ifdef WITHOUT_CHECK_OF_BOOT_ID
#define is_from_later_process true
#else
#define is_from_later_process (absences[self].boot_id != disks[self].peer_boot_id)
#endif

#ifdef WITHOUT_CHECK_OF_REPLACEMENT
#define is_replaced false
#else
#define is_replaced absences[self].is_removed
#endif

inline set_disk(disk, new_id, new_generation, new_role, new_peer_id, new_peer_boot_id) {
  disk.replica_id = new_id; disk.generation = new_generation; disk.role = new_role;
  disk.peer_id = new_peer_id; disk.peer_boot_id = new_peer_boot_id
}

inline copy_disk(destination, source) {
  set_disk(destination, source.replica_id, source.generation, source.role, source.peer_id, source.peer_boot_id)
}

inline delete_replica() {
  servers[self].removed_id = disks[self].replica_id; servers[self].is_recovering = false;
  servers[self].is_on_old_disk = false
}

inline begin_generation() {
  delete_replica(); last_replica_id++;
  set_disk(disks[self], last_replica_id, last_replica_id, SOLE_VOTER, 0, 0)
}

inline restart_process() {
  restart_count++; servers[self].boot_id = restart_count; servers[self].removed_id = 0; servers[self].is_recovering = true
}

inline clear_absence(absence) { absence.replica_id = 0; absence.boot_id = 0; absence.is_removed = false }

proctype run_server(bit self) {
  do
  :: d_step { /* Grant the floor. */
       has_quorum(self) ->
       assert(!has_quorum(peer) || disks[peer].generation == disks[self].generation);
#ifndef HAS_OPERATOR
       assert(disks[self].generation >= newest_serving_generation); newest_serving_generation = disks[self].generation
#endif
     }
  :: d_step { /* Report an absence. */
       disks[peer].peer_id != 0 && !runs_peer_replica(peer) ->
       absences[peer].replica_id = disks[peer].peer_id; absences[peer].boot_id = servers[self].boot_id;
       absences[peer].is_removed = disks[peer].peer_id <= servers[self].removed_id || disks[peer].peer_id < disks[self].replica_id
     }
  :: d_step { /* Receive it. */
       is_running(self, PAIRED_VOTER) && absences[self].replica_id == disks[self].peer_id &&
       is_from_later_process && !is_replaced && last_replica_id < MAX_REPLICA_ID -> begin_generation()
     }
#ifdef HAS_OPERATOR
  :: d_step {
       disks[self].role == PAIRED_VOTER && disks[self].generation >= disks[peer].generation &&
       last_replica_id < MAX_REPLICA_ID -> begin_generation()
     }
#endif
  :: d_step { /* Assign a learner. */
       is_running(self, SOLE_VOTER) && !runs_peer_replica(self) && last_replica_id < MAX_REPLICA_ID ->
       last_replica_id++; disks[self].peer_id = last_replica_id; disks[self].peer_boot_id = servers[peer].boot_id
     }
  :: d_step { /* Create it from a snapshot. */
       is_running(peer, SOLE_VOTER) && disks[peer].peer_boot_id == servers[self].boot_id &&
       disks[peer].peer_id > disks[self].replica_id && disks[peer].peer_id > servers[self].removed_id ->
       delete_replica();
       set_disk(disks[self], disks[peer].peer_id, disks[peer].generation, LEARNER, disks[peer].replica_id, MAX_RESTARTS + 1)
     }
  :: d_step { /* Promote it. */
       is_running(self, SOLE_VOTER) && runs_peer_replica(self) && is_running(peer, LEARNER) ->
       disks[self].role = PAIRED_VOTER; disks[peer].role = PAIRED_VOTER
     }
  :: d_step { /* A sole voter recovers unless its disk is old. */
       servers[self].is_recovering && disks[self].role == SOLE_VOTER && !servers[self].is_on_old_disk ->
       servers[self].is_recovering = false
     }
  :: d_step { /* Any other replica, and an old copy, needs the report of its peer, and catches up. */
       servers[self].is_recovering && runs_peer_replica(self) && runs_peer_replica(peer) &&
       (disks[self].role != SOLE_VOTER || disks[peer].role == PAIRED_VOTER) ->
       disks[self].role = (disks[peer].role == PAIRED_VOTER -> PAIRED_VOTER : disks[self].role);
       servers[self].is_recovering = false; servers[self].is_on_old_disk = false;
#ifdef WITH_END_OF_EARLIER_SESSIONS
       clear_absence(absences[peer])
#endif
     }
  :: d_step { !servers[self].is_on_old_disk -> copy_disk(copies[self], disks[self]) }
  :: d_step { restart_count < MAX_RESTARTS -> restart_process() }
  :: d_step {
       restart_count < MAX_RESTARTS ->
       restart_process(); set_disk(disks[self], 0, 0, 0, 0, 0); servers[self].is_on_old_disk = false
     }
  :: d_step {
       restart_count < MAX_RESTARTS && !servers[peer].is_on_old_disk && copies[self].replica_id != 0 ->
       restart_process(); copy_disk(disks[self], copies[self]); servers[self].is_on_old_disk = true
     }
  od
}

init {
  atomic { /* No process has the boot ID of a founder's replica. */
    set_disk(disks[0], 1, 1, PAIRED_VOTER, 2, MAX_RESTARTS + 1); set_disk(disks[1], 2, 1, PAIRED_VOTER, 1, MAX_RESTARTS + 1);
    run run_server(0); run run_server(1)
  }
}
