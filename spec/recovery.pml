/*
 * Recovery of one range with three voters. Any replica may crash or reboot. Replica 0 may also
 * restart on an old copy of its disk, and later return to the original.
 *
 * Raft is reduced to elections and to replication of one entry at a time; an entry is its term and
 * whether it changes the voters. Any step may be delayed without bound. With a WITH_* macro the leader
 * suspends a voter, which stays a learner, or reinstates one that has missed its suspension. That
 * voter is replica 2, or replica 0 in the variants that end in OLD_DISK. It may be running all the time,
 * so no failure detector is trusted. Other membership changes, and the empty disk that needs one, are
 * left to the simulator. marker.pml shows when a reboot counts as a crash.
 *
 * Checked (P1, P2): a term has one leader, and no committed entry is lost or replaced. These make
 * the log the register that lease.pml assumes.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#ifndef MAX_TERM
#define MAX_TERM 2
#endif

/* Each change of the voters starts the next phase. In phases 1 and 3 the configuration is joint. */
#define THREE_VOTERS 0
#define TWO_VOTERS 2
#ifdef WITHOUT_JOINT_CONFIGURATION
#define PHASE_STEP 2
#else
#define PHASE_STEP 1
#endif
#define CHANGE_FLAG 8

/* Executions with changes need a longer log, and so have only one restart, of replica 0. */
#if defined(WITH_SUSPENSION) || defined(WITH_SUSPENSION_OF_OLD_DISK) || \
    defined(WITHOUT_JOINT_CONFIGURATION) || defined(WITHOUT_COMMITTED_SUSPENSION)
#define FIRST_PHASE THREE_VOTERS
#define LAST_PHASE TWO_VOTERS
#elif defined(WITH_REINSTATEMENT) || defined(WITH_REINSTATEMENT_OF_OLD_DISK) || \
    defined(WITHOUT_NEWEST_CONFIGURATION) || defined(WITHOUT_REINSTATED_WITNESS)
#define FIRST_PHASE TWO_VOTERS
#define LAST_PHASE (TWO_VOTERS + 2)
#else
#define FIRST_PHASE THREE_VOTERS
#define LAST_PHASE THREE_VOTERS
#endif
#if defined(WITH_SUSPENSION_OF_OLD_DISK) || defined(WITH_REINSTATEMENT_OF_OLD_DISK)
#define SUSPENDED 0
#else
#define SUSPENDED 2
#endif
#define REMAINING_VOTERS (7 - (1 << SUSPENDED))
#define HAS_CHANGES (FIRST_PHASE != LAST_PHASE)
/* A reinstatement starts with the two entries of the suspension. */
#if FIRST_PHASE == TWO_VOTERS
#define MAX_LENGTH 5
#else
#define MAX_LENGTH 3
#endif
#define LENGTH_LIMIT (HAS_CHANGES -> MAX_LENGTH : 2)
#ifndef MAX_RESTARTS
#define MAX_RESTARTS (HAS_CHANGES -> 1 : 2)
#endif

mtype = { FOLLOWER, CANDIDATE, LEADER, RECOVERING };

typedef Disk {
  byte term;
  bool has_voted;
  byte length;
  byte entries[MAX_LENGTH];
  byte phase;                /* of the newest configuration that is known to be committed */
  byte lineage;              /* changes when the disk is copied or its host reboots */
  bool is_continuous = true  /* the replica has been complete on this lineage */
};

typedef Replica {
  mtype role = FOLLOWER;
  byte vote_floor;           /* the newest log position that the replica may have lost */
  byte reported_term;
  byte reported_phase;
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

#define get_term(node, index) (disks[node].entries[index] % CHANGE_FLAG)
#define get_position(node) \
  (disks[node].length == 0 -> 0 : get_term(node, disks[node].length - 1) * (MAX_LENGTH + 1) + disks[node].length)
#define count_changes(node, index, length) (index < (length) -> disks[node].entries[index] / CHANGE_FLAG : 0)
#define get_log_phase(node, length) \
  (PHASE_STEP * (count_changes(node, 0, length) + count_changes(node, 1, length) + count_changes(node, 2, length) + \
                 count_changes(node, 3 % MAX_LENGTH, (MAX_LENGTH > 3 -> length : 0)) + \
                 count_changes(node, 4 % MAX_LENGTH, (MAX_LENGTH > 3 -> length : 0))))
#define get_minimum(a, b) ((a) < (b) -> (a) : (b))
#define get_maximum(a, b) ((a) > (b) -> (a) : (b))

#ifdef WITHOUT_VOTE_FLOOR
#define may_vote(voter, candidate) true
#else
#define may_vote(voter, candidate) (get_position(candidate) >= replicas[voter].vote_floor)
#endif

/* nodes is a bit set. A majority of a joint configuration is one of two voters. */
#define is_quorum(nodes, phase) \
  ((phase) % 4 == THREE_VOTERS -> ((nodes) & ((nodes) - 1)) != 0 : ((nodes) & REMAINING_VOTERS) == REMAINING_VOTERS)
#define is_quorum_with_peer is_quorum((1 << self) | (1 << peer), disks[self].phase)

#define witnesses_and_self (replicas[self].witnesses | (1 << self))
#ifdef WITHOUT_NEWEST_CONFIGURATION
#define newest_phase disks[self].phase
#else
#define newest_phase get_maximum(disks[self].phase, replicas[self].reported_phase)
#endif
#define may_skip_vote_floor \
  (disks[self].is_continuous && newest_phase - disks[self].phase <= 1 && \
   is_quorum(witnesses_and_self, disks[self].phase) && is_quorum(witnesses_and_self, newest_phase))

/* While a voter is suspended, each of the other two is in every quorum, and so suffices as a witness. */
#if defined(WITHOUT_COMMITTED_SUSPENSION)
#define is_suspended true
#elif defined(WITHOUT_REINSTATED_WITNESS)
#define is_suspended (newest_phase == TWO_VOTERS || newest_phase == TWO_VOTERS + 1)
#else
#define is_suspended (newest_phase == TWO_VOTERS)
#endif
#if defined(WITHOUT_SECOND_WITNESS)
#define has_enough_witnesses (replicas[self].witnesses != 0)
#else
#define has_enough_witnesses \
  (may_skip_vote_floor || witnesses_and_self == 7 || is_suspended && (replicas[self].witnesses & REMAINING_VOTERS))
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
  replicas[self].vote_floor = 0; replicas[self].reported_term = 0; replicas[self].reported_phase = 0;
  replicas[self].witnesses = 0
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

/* The peer stores the first entry that it lacks. With the leader that may be a majority. */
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
  disks[peer].phase = get_maximum(disks[peer].phase, get_minimum(disks[self].phase, get_log_phase(self, index + 1)));
  index = (get_term(self, index) == disks[self].term && is_quorum_with_peer -> index + 1 : 0);
  disks[self].phase = get_maximum(disks[self].phase, get_log_phase(self, index));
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
     recorded_lineage[self] = (peer == 0 && replicas[0].role != RECOVERING && disks[0].is_continuous &&
                               recorded_lineage[self] != 0 -> disks[0].lineage : recorded_lineage[self]);
     replicas[self].witnesses = replicas[self].witnesses | (1 << peer);
     replicas[self].reported_term = get_maximum(replicas[self].reported_term, disks[peer].term);
     replicas[self].reported_phase = get_maximum(replicas[self].reported_phase, disks[peer].phase);
     replicas[self].vote_floor = get_maximum(replicas[self].vote_floor, get_position(peer))
  fi
}

inline finish_recovery() {
  if
  :: may_skip_vote_floor -> replicas[self].vote_floor = 0
  :: else ->
     disks[self].is_continuous = false;
#ifndef WITHOUT_TERM_ADOPTION
     adopt_term(self, replicas[self].reported_term);
#endif
     disks[self].has_voted = true; clear_vote_floor_if_reached(self)
  fi;
  replicas[self].role = FOLLOWER; replicas[self].reported_term = 0; replicas[self].reported_phase = 0;
  replicas[self].witnesses = 0
}

#define may_restart (restart_count < MAX_RESTARTS && (self == 0 || !HAS_CHANGES))

proctype run_replica(byte self) {
  do
  :: d_step {
       replicas[self].role != RECOVERING && may_vote(self, self) && disks[self].term < MAX_TERM ->
       disks[self].term++; disks[self].has_voted = true; replicas[self].role = CANDIDATE
     }
  :: d_step {
       replicas[self].role == LEADER && disks[self].length < LENGTH_LIMIT ->
       disks[self].entries[disks[self].length] = disks[self].term; disks[self].length++
     }
  :: d_step { /* Change the voters, once the previous change is committed. */
       replicas[self].role == LEADER && disks[self].length < LENGTH_LIMIT &&
       disks[self].phase == get_log_phase(self, disks[self].length) && disks[self].phase < LAST_PHASE ->
       disks[self].entries[disks[self].length] = disks[self].term + CHANGE_FLAG; disks[self].length++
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
       replicas[self].role == CANDIDATE && replicas[peer].role != RECOVERING && is_quorum_with_peer &&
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
  byte index, entry_index;
  do
  :: d_step { /* Copy the disk. */
       !has_spare_disk && may_restart ->
       has_spare_disk = true; spare_disk.lineage = MAX_RESTARTS + 1; spare_disk.is_continuous = false;
       spare_disk.term = disks[self].term; spare_disk.has_voted = disks[self].has_voted;
       spare_disk.length = disks[self].length; spare_disk.phase = disks[self].phase;
       for (index : 0 .. MAX_LENGTH - 1) { spare_disk.entries[index] = disks[self].entries[index] };
       index = 0
     }
  :: d_step { /* The copy predates the suspension. */
       !has_spare_disk && may_restart && FIRST_PHASE == TWO_VOTERS ->
       has_spare_disk = true; spare_disk.lineage = MAX_RESTARTS + 1; spare_disk.is_continuous = false
     }
  :: d_step { /* Restart on the other disk. */
       has_spare_disk && may_restart ->
       swap_values(spare_disk.term, disks[self].term); swap_values(spare_disk.has_voted, disks[self].has_voted);
       swap_values(spare_disk.length, disks[self].length); swap_values(spare_disk.lineage, disks[self].lineage);
       for (entry_index : 0 .. MAX_LENGTH - 1) {
         swap_values(spare_disk.entries[entry_index], disks[self].entries[entry_index])
       };
       entry_index = 0; swap_values(spare_disk.phase, disks[self].phase);
       swap_values(spare_disk.is_continuous, disks[self].is_continuous);
       restart_replica()
     }
  od
}

inline store_suspension(node) {
  disks[node].entries[0] = CHANGE_FLAG; disks[node].entries[1] = CHANGE_FLAG;
  disks[node].length = 2; disks[node].phase = TWO_VOTERS
}

init {
  atomic {
#if FIRST_PHASE == TWO_VOTERS
    store_suspension(1); store_suspension(2 - SUSPENDED);
    committed_entries[0] = CHANGE_FLAG; committed_entries[1] = CHANGE_FLAG; commit_terms[0] = 1; commit_terms[1] = 1;
#endif
    run run_replica(0); run run_replica(1); run run_replica(2); run replace_disk(0);
    run run_link(0, 1); run run_link(0, 2); run run_link(1, 0); run run_link(1, 2); run run_link(2, 0); run run_link(2, 1)
  }
}
