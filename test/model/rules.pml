/*
 * Rules 1-5 for one sandbox, two hosts, one snapshot, a compactor, a collector
 * and a janitor. Each atomic block is one etcd transaction or one store call.
 * Any process may stall for ever at any point, which is also a crash.
 *
 * A set of packs is a bit mask. Each upload writes one pack and has its bit:
 *   1 the snapshot's   2 and 4 the hosts'   8 the compactor's
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define TERM 2
#define NONE 2
#define PAUSED 3

mtype = { live, dead, fenced };

/* etcd */
mtype member[2] = live;
byte uploads;                            /* those that are open */
byte snap = 1, snapRev;                  /* a snapshot's packs; 0 once deleted */
byte owner = NONE, root, running, rev;   /* the sandbox; NONE before the fork */

/* the store */
byte store = 1;

/* The packs that each host's copy reads, or 0 for no copy. */
byte copy[2];
/*
 * Only host 0 is ever suspected, so only it needs a clock: the ticks left in its
 * term, since its unanswered renewal was sent (plus one), and since it was marked dead.
 */
byte lease, sent, marked;

/* A save's transaction on its way to etcd. It may arrive after its sender gave up. */
bool flying[2], pausing[2], disowned[2];
byte flyingRev[2], flyingRoot[2];

#define PACK(h) (2 << h)
#define RUNS(h) (copy[h] != 0 && (h == 1 || lease > 0))
#define STORED(packs) ((packs & ~store) == 0)

active proctype promises() {
end:
	atomic {
		!(STORED(snap) && STORED(root)) ||
		(RUNS(0) && !(owner == 0 && STORED(copy[0]))) ||
		(RUNS(1) && !(owner == 1 && STORED(copy[1]))) -> assert(false)
	}
}

active proctype clock() {
end:	do
	:: d_step {
		lease = (lease > 0 -> lease - 1 : 0);
		sent = (sent > 0 && sent <= TERM -> sent + 1 : sent);
		marked = (member[0] == dead && marked < TERM -> marked + 1 : marked)
	   }
	od
}

/* Rule 5: the term counts from when the renewal was sent. */
active proctype warden() {
end:	do
	:: atomic { member[0] == live -> sent = 1 }
#ifdef BUG_TERM_FROM_REPLY
	   atomic { lease = TERM; sent = 0 }
#else
	   atomic { lease = TERM + 1 - sent; sent = 0 }
#endif
	od
}

/* Suspicion needs no grounds. */
active proctype janitor() {
	member[0] = dead;
#ifndef BUG_NO_FENCING_WAIT
	marked >= TERM;
#endif
	member[0] = fenced;
	uploads = uploads & ~PACK(0)
}

active proctype gateway() {
	byte packs, at;
	atomic { packs = snap; at = snapRev }
	atomic {
		if
#ifdef BUG_FORK_UNGUARDED
		:: packs != 0 ->
#else
		:: packs != 0 && at == snapRev ->
#endif
			owner = 0; root = packs; running = packs; rev++
		:: else
		fi;
		packs = 0; at = 0
	}
}

active proctype deleter() {
	atomic { snap = 0; snapRev++ }
}

/* Rules 1 and 3: the save's guards. */
proctype network(byte h) {
end:	atomic {
		flying[h] ->
		if
#ifdef BUG_UPLOAD_UNGUARDED
		:: member[h] == live && rev == flyingRev[h] ->
#else
		:: member[h] == live && rev == flyingRev[h] && (uploads & PACK(h)) ->
#endif
			assert(!disowned[h]);
			root = flyingRoot[h]; rev++; uploads = uploads & ~PACK(h);
			if
			:: pausing[h] -> owner = PAUSED; running = 0
			:: else
			fi
		:: else
		fi;
		flying[h] = false
	}
}

proctype host(byte h) {
	byte at, was, base;

	/* Start the fork's child, or claim the sandbox. */
	atomic { owner != NONE -> at = rev; was = owner; base = root }
	if
	:: was == h
	:: else ->
		atomic {
#ifdef BUG_TAKE_UNFENCED
			member[h] == live && rev == at && (was == PAUSED || member[was % 2] != live) ->
#else
			member[h] == live && rev == at && (was == PAUSED || member[was % 2] == fenced) ->
#endif
			owner = h; running = base; rev++; at = rev
		}
	fi;
	atomic { copy[h] = base; was = 0 }

	/* Save or pause. */
#ifdef BUG_WRITE_BEFORE_OPEN
	store = store | PACK(h);
	atomic { member[h] == live -> uploads = uploads | PACK(h) }
#else
	atomic { member[h] == live -> uploads = uploads | PACK(h) }
#ifndef BUG_COMMIT_BEFORE_UPLOAD
	store = store | PACK(h);
#endif
#endif
	atomic {
		if
		:: flyingRoot[h] = PACK(h)
		:: flyingRoot[h] = PACK(h) | base
		fi;
		if
		:: pausing[h] = true; copy[h] = 0
		:: true
		fi;
		flyingRev[h] = at; flying[h] = true
	}
#ifdef BUG_COMMIT_BEFORE_UPLOAD
	store = store | PACK(h);
#endif

	/* No reply comes: close the upload, read again, and only then thaw. */
#ifndef BUG_THAW_WITHOUT_CLOSING
	uploads = uploads & ~PACK(h);
#endif
	atomic {
		if
		:: owner == h && rev == at -> disowned[h] = true; copy[h] = base
		:: else
		fi
	}
}

/* Moves the snapshot, or the paused sandbox, into a pack of its own. */
active proctype compactor() {
	byte at;
	bool ofSnapshot;
	if
	:: atomic { snap != 0 -> at = snapRev; ofSnapshot = true }
	:: atomic { owner == PAUSED -> at = rev }
	fi;
	uploads = uploads | 8;
	store = store | 8;
	atomic {
		if
		:: ofSnapshot && at == snapRev -> snap = 8; snapRev++
#ifdef BUG_SWAP_UNGUARDED
		:: !ofSnapshot -> root = 8; running = 0; rev++
#else
		:: !ofSnapshot && at == rev -> root = 8; rev++
#endif
		:: else
		fi;
		uploads = uploads & ~8
	}
}

#if defined(BUG_IGNORE_UPLOADS)
#define ROOTS (snap | root | running)
#elif defined(BUG_IGNORE_RUNNING)
#define ROOTS (snap | root | uploads)
#else
#define ROOTS (snap | root | running | uploads)
#endif

/* Rule 4: list, then read all roots at one revision, then delete. */
active proctype collector() {
	byte packs;
#if defined(BUG_ROOTS_BEFORE_LISTING)
	packs = ROOTS;
	packs = store & ~packs;
#elif defined(BUG_ROOTS_AT_TWO_REVISIONS)
	packs = store;
	packs = packs & ~(root | running | uploads);
	packs = packs & ~snap;
#else
	packs = store;
	packs = packs & ~ROOTS;
#endif
	atomic { store = store & ~packs; packs = 0 }
}

init {
	atomic { run network(0); run network(1); run host(0); run host(1) }
}
