/*
 * The lineage marker of one store. Each synchronous write increments a counter in the store, copies it
 * to the marker, and is then acknowledged. The process may crash and the machine may lose power at any
 * step, and an operator may then restore an earlier copy of the store.
 *
 * With WITH_MARKER_DIRECTORY the marker is synced, and valid after a reboot. Otherwise it stays in the
 * page cache, and is valid only in the boot that wrote it. The operator may also run the store without
 * this marker for a while. If that is another release or machine, which leaves the marker valid, the
 * peers' record of the lineage in recovery.pml applies instead.
 *
 * Checked: a store that keeps its lineage has every acknowledged write, which lets recovery.pml treat
 * its start as that after a crash. With the directory, only a restore ends a lineage.
 * Each WITHOUT_* macro removes one rule, and must make an assertion fail.
 */

#define MAX_WRITES 4

#if defined(WITH_MARKER_DIRECTORY) || defined(WITHOUT_MARKER_SYNC) || defined(WITHOUT_SEPARATE_VOLUME) || \
    defined(WITHOUT_STORE_FIRST) || defined(WITHOUT_MARKER_REMOVAL)
#define IS_DURABLE true
#else
#define IS_DURABLE false
#endif

/* The counters of the store, and of the marker in the page cache and on its disk. */
byte store, cached_marker, synced_marker;
bool is_marker_of_this_boot = true;
bool is_marker_removed;
/* The counter of the write in progress, or 0. */
byte pending;
byte store_copy, marker_copy;

/* History variables. */
byte acknowledged;
bool is_restored;

#ifdef WITHOUT_STORE_FIRST
#define may_write_marker true
#else
#define may_write_marker (store == pending)
#endif

#ifdef WITHOUT_MARKER_SYNC
#define is_marker_written (cached_marker == pending)
#else
#define is_marker_written ((IS_DURABLE -> synced_marker : cached_marker) == pending)
#endif

#ifdef WITHOUT_BOOT_ID
#define is_marker_valid true
#else
#define is_marker_valid (IS_DURABLE || is_marker_of_this_boot)
#endif

active proctype run_store() {
  do
  :: d_step { pending == 0 && store < MAX_WRITES -> pending = store + 1 }
  :: d_step { pending != 0 -> store = pending }
  :: d_step { pending != 0 && may_write_marker -> cached_marker = pending; is_marker_of_this_boot = true }
  :: synced_marker = cached_marker /* An fsync, or the kernel's writeback. */
  :: d_step { pending != 0 && store == pending && is_marker_written -> acknowledged = pending; pending = 0 }
  :: d_step { store_copy = store; marker_copy = synced_marker }
  :: pending = 0; /* The process ends. */
     if
     :: skip
     :: cached_marker = synced_marker; is_marker_of_this_boot = false /* So does the power. */
     fi;
     if
     :: skip
     :: store < MAX_WRITES -> /* A run with another marker_directory, or none. */
#ifndef WITHOUT_MARKER_REMOVAL
        is_marker_removed = true;
#endif
        store++; acknowledged = store
     fi;
     if
     :: skip
     :: store = store_copy; is_restored = true;
#ifdef WITHOUT_SEPARATE_VOLUME
        cached_marker = marker_copy; synced_marker = marker_copy
#endif
     fi;
     if
     :: is_marker_valid && !is_marker_removed && store >= cached_marker -> assert(store >= acknowledged)
     :: else -> assert(is_restored || is_marker_removed || !IS_DURABLE); break /* The peers recover the new lineage. */
     fi
  od
}
