/*
 * Recovery of one range with three voters. Any replica may crash or reboot. Replica 0 may also
 * restart on an old copy of its disk, and later return to the original.
 *
 * Raft is reduced to elections and to replication of one entry at a time; an entry is its term.
 * Any step may be delayed without bound. Membership changes, and the empty disk that needs one,
 * are left to the simulator.
 *
 * Checked (P1, P2): a term has one leader, and no committed entry is lost or replaced. These make
 * the log the register that lease.pml assumes.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#define MAX_LENGTH 2
#define MAX_RESTARTS 2

mtype = { FOLLOWER, CANDIDATE, LEADER, RECOVERING };

typedef Disk {
  byte term;
  bool has_voted;
  byte length;
  byte entries[MAX_LENGTH];
  byte lineage;              /* changes when the disk is copied or its host reboots */
  bool is_continuous = true  /* the replica has been complete on this lineage */
};

typedef Replica {
  mtype role = FOLLOWER;
  byte vote_floor;           /* the newest log position that the replica may have lost */
  byte reported_term;
  byte witnesses             /* bit set of the peers that have answered */
};

Disk disks[3];
Disk spare_disk;             /* replica 0's other disk */
bool has_spare_disk;
Replica replicas[3];
byte recorded_lineage[3];    /* replica 0's lineage, as each peer has recorded it */
byte restart_count;

/* History variables. */
byte committed_entries[MAX_LENGTH];
byte commit_terms[MAX_LENGTH];
bool has_leader[MAX_TERM + 1];

#define get_position(node) \
  (disks[node].length == 0 -> 0 : disks[node].entries[disks[node].length - 1] * (MAX_LENGTH + 1) + disks[node].length)
#define get_maximum(a, b) ((a) > (b) -> (a) : (b))

#ifdef WITHOUT_VOTE_FLOOR
#define may_vote(voter, candidate) true
#else
#define may_vote(voter, candidate) (get_position(candidate) >= replicas[voter].vote_floor)
#endif

#ifdef WITHOUT_SECOND_WITNESS
#define has_enough_witnesses (replicas[self].witnesses != 0)
#else
#define has_enough_witnesses \
  (disks[self].is_continuous -> replicas[self].witnesses != 0 : replicas[self].witnesses == 7 - (1 << self))
#endif

#ifdef WITHOUT_LINEAGE_RECORD
#define is_lineage_superseded false
#else
#define is_lineage_superseded \
  (self == 0 && disks[0].is_continuous && recorded_lineage[peer] != 0 && recorded_lineage[peer] != disks[0].lineage)
#endif

inline swap_values(a, b) { index = a; a = b; b = index; index = 0 }

inline clear_vote_floor_if_reached(node) {
  if
  :: get_position(node) >= replicas[node].vote_floor -> replicas[node].vote_floor = 0; disks[node].is_continuous = true
  :: else
  fi
}

inline adopt_term(node, new_term) {
  if
  :: new_term > disks[node].term -> disks[node].term = new_term; disks[node].has_voted = false
  :: else
  fi;
  replicas[node].role = FOLLOWER
}

inline truncate_log(node, new_length) {
  do
  :: disks[node].length > new_length -> disks[node].length--; disks[node].entries[disks[node].length] = 0
  :: else -> break
  od
}

inline restart_replica() {
  restart_count++;
#ifdef WITHOUT_FSYNC
  truncate_log(self, 0);
#endif
  replicas[self].role = RECOVERING;
  replicas[self].vote_floor = 0; replicas[self].reported_term = 0; replicas[self].witnesses = 0
}

inline receive_vote() {
  adopt_term(peer, disks[self].term); disks[peer].has_voted = true;
  assert(!has_leader[disks[self].term]);
  has_leader[disks[self].term] = true; replicas[self].role = LEADER;
  for (index : 0 .. MAX_LENGTH - 1) {
    assert(commit_terms[index] == 0 || commit_terms[index] > disks[self].term ||
           disks[self].entries[index] == committed_entries[index])
  };
  index = 0
}

/* The peer stores the first entry that it lacks. With the leader that is a majority. */
inline replicate_entry() {
  adopt_term(peer, disks[self].term);
  do
  :: index + 1 < disks[self].length && disks[peer].entries[index] == disks[self].entries[index] -> index++
  :: else -> break
  od;
  if
  :: disks[peer].entries[index] != disks[self].entries[index] ->
     truncate_log(peer, index); disks[peer].entries[index] = disks[self].entries[index]; disks[peer].length++
  :: else
  fi;
  clear_vote_floor_if_reached(peer);
  index = (disks[self].entries[index] == disks[self].term -> index + 1 : 0);
  do
  :: index > 0 ->
     index--;
     assert(commit_terms[index] == 0 || committed_entries[index] == disks[self].entries[index]);
     committed_entries[index] = disks[self].entries[index];
     commit_terms[index] = (commit_terms[index] == 0 -> disks[self].term : commit_terms[index])
  :: else -> break
  od;
  skip
}

inline receive_report() {
  if
  :: is_lineage_superseded -> disks[self].is_continuous = false; replicas[self].witnesses = 0
  :: else ->
     recorded_lineage[peer] = (self == 0 && !disks[0].is_continuous -> disks[0].lineage : recorded_lineage[peer]);
     replicas[self].witnesses = replicas[self].witnesses | (1 << peer);
     replicas[self].reported_term = get_maximum(replicas[self].reported_term, disks[peer].term);
     replicas[self].vote_floor = get_maximum(replicas[self].vote_floor, get_position(peer))
  fi
}

inline finish_recovery() {
  if
  :: disks[self].is_continuous -> replicas[self].vote_floor = 0
  :: else ->
#ifndef WITHOUT_TERM_ADOPTION
     adopt_term(self, replicas[self].reported_term);
#endif
     disks[self].has_voted = true; clear_vote_floor_if_reached(self)
  fi;
  replicas[self].role = FOLLOWER; replicas[self].reported_term = 0; replicas[self].witnesses = 0
}

#define may_restart (restart_count < MAX_RESTARTS)

proctype run_replica(byte self) {
  do
  :: d_step {
       replicas[self].role != RECOVERING && may_vote(self, self) && disks[self].term < MAX_TERM ->
       disks[self].term++; disks[self].has_voted = true; replicas[self].role = CANDIDATE
     }
  :: d_step {
       replicas[self].role == LEADER && disks[self].length < MAX_LENGTH ->
       disks[self].entries[disks[self].length] = disks[self].term; disks[self].length++
     }
  :: d_step { may_restart -> restart_replica() }
  :: d_step { /* Reboot. */
       may_restart -> restart_replica();
       disks[self].is_continuous = false; disks[self].lineage = (self == 0 -> restart_count : 0)
     }
  :: d_step { replicas[self].role == RECOVERING && has_enough_witnesses -> finish_recovery() }
  od
}

proctype run_link(byte self; byte peer) {
  byte index;
  do
  :: d_step {
       replicas[self].role == CANDIDATE && replicas[peer].role != RECOVERING &&
       disks[peer].term + disks[peer].has_voted <= disks[self].term &&
       get_position(self) >= get_position(peer) && may_vote(peer, self) -> receive_vote()
     }
  :: d_step {
       replicas[self].role == LEADER && replicas[peer].role != RECOVERING &&
       disks[peer].term <= disks[self].term && disks[self].length > 0 -> replicate_entry()
     }
  :: d_step { replicas[self].role == RECOVERING && !(replicas[self].witnesses & (1 << peer)) -> receive_report() }
  od
}

proctype replace_disk(byte self) {
  byte index;
  do
  :: d_step { /* Copy the disk. */
       !has_spare_disk && may_restart ->
       has_spare_disk = true; spare_disk.lineage = MAX_RESTARTS + 1; spare_disk.is_continuous = false;
       spare_disk.term = disks[self].term; spare_disk.has_voted = disks[self].has_voted;
       spare_disk.length = disks[self].length;
       spare_disk.entries[0] = disks[self].entries[0]; spare_disk.entries[1] = disks[self].entries[1]
     }
  :: d_step { /* Restart on the other disk. */
       has_spare_disk && may_restart ->
       swap_values(spare_disk.term, disks[self].term); swap_values(spare_disk.has_voted, disks[self].has_voted);
       swap_values(spare_disk.length, disks[self].length); swap_values(spare_disk.lineage, disks[self].lineage);
       swap_values(spare_disk.entries[0], disks[self].entries[0]); swap_values(spare_disk.entries[1], disks[self].entries[1]);
       swap_values(spare_disk.is_continuous, disks[self].is_continuous);
       restart_replica()
     }
  od
}

init {
  atomic {
    run run_replica(0); run run_replica(1); run run_replica(2); run replace_disk(0);
    run run_link(0, 1); run run_link(0, 2); run run_link(1, 0); run run_link(1, 2); run run_link(2, 0); run run_link(2, 1)
  }
}
