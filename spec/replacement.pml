/*
 * The fallback group of a server that is replaced while it is only cut off. Each holder of the server's name is one
 * process here, and all keep running. sole_voter.pml shows that one holder never grants twice in its group, on any
 * of its disks. This model shows that no two holders have the same group.
 *
 * The group's name contains the latest revocation of the server's name in the holder's copy of the revocation list.
 * That copy may be old or lost, or have the revocation of the holder itself. So a holder founds a group only after
 * the committed list has accepted its certificate, and only the group that this list named.
 *
 * Checked (P1): at most one holder ever grants in each group.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define HOLDER_COUNT 3
#define NONE 255

byte committed_revocation;              /* only the certificate of the holder with this number is valid */
byte grantor[HOLDER_COUNT] = NONE;      /* history: who has granted in each group */

#ifdef WITHOUT_INCARNATION
#define own_group 0
#else
#define own_group known_revocation
#endif

active [HOLDER_COUNT] proctype run_holder() {
  byte known_revocation;                /* in its copy of the list */
  byte confirmed_group = NONE;          /* in memory */
  byte founded_group = NONE;            /* on the disk */
  committed_revocation >= _pid;
  do
  :: d_step { committed_revocation == _pid && _pid + 1 < HOLDER_COUNT -> committed_revocation++ }
  :: d_step { known_revocation < committed_revocation -> known_revocation++ }
  :: d_step { confirmed_group = NONE }
  :: d_step { confirmed_group = NONE; known_revocation = 0 }
  :: d_step { confirmed_group = NONE; founded_group = NONE }
  :: d_step { committed_revocation == _pid -> known_revocation = committed_revocation; confirmed_group = own_group }
  :: d_step {
#if defined(WITHOUT_CONFIRMATION)
       true ->
#elif defined(WITHOUT_CONFIRMED_NAME)
       confirmed_group != NONE ->
#else
       confirmed_group == own_group ->
#endif
       founded_group = own_group
     }
  :: d_step {
       founded_group == own_group ->
       assert(grantor[own_group] == NONE || grantor[own_group] == _pid);
       grantor[own_group] = _pid
     }
  od
}
