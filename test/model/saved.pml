/*
 * A store restarts on an earlier copy of itself. Two hosts save and resume, and a janitor puts marks and deletes witnesses.
 * Each atomic block is one etcd transaction or one store call. A restart is assumed to outlast a publication and a renewal,
 * and to break the calls that are under way.
 *
 * The promise: a copy that lacks a save's witness gets no save and no mark, and a store that has not gone back is never refused.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define MOST 4
#define BIT(n) (1 << (n))

/* etcd: the count of witnesses, the published one, and whether the last mark is later than that. */
byte count, published;
bool markIsLater;

/* The witnesses in the store and in its copy. The latest that follows a save is lastSave. */
byte store, copy, lastSave;
bool copied, restarted, lacksSave;

/* Each host's unpublished witness, and the number of calls that are under way. */
byte own[2], busy;

#ifdef BUG_LATER_WITNESS_WILL_DO
#define HAS(n) (store >= BIT(n))
#else
#define HAS(n) ((store & BIT(n)) != 0)
#endif
#define HAS_PUBLISHED (published == 0 || HAS(published))

active [2] proctype host() {
	byte w;
	bool passes;
	do
	:: atomic { count < MOST -> count++; w = count; busy++ }
		if
		:: atomic { store = store | BIT(w); busy-- } /* a resume, whose witness is not guarded */
		:: atomic {
			store = store | BIT(w);
			if
			:: own[_pid] > published -> passes = HAS(own[_pid])
			:: else -> passes = markIsLater || HAS_PUBLISHED
			fi;
			if
			:: passes -> assert(!lacksSave); own[_pid] = w; lastSave = (w > lastSave -> w : lastSave)
			:: else -> assert(restarted)
			fi;
			busy--
		}
		fi
	:: atomic {
		own[_pid] ->
		if
#ifdef BUG_PUBLISHES_AN_EARLIER_ONE
		:: true ->
#else
		:: own[_pid] > published ->
#endif
			published = own[_pid]; markIsLater = false
		:: else
		fi;
		own[_pid] = 0
	}
	od
}

active proctype janitor() {
	byte listed, seen, n, round;
	bool passes;
	do
	:: round < 2 -> round++;
		atomic { busy++; listed = store; seen = published; passes = HAS_PUBLISHED }
#ifdef BUG_MARK_UNCHECKED
		passes = true;
#endif
		atomic {
			if
			:: passes ->
				assert(!lacksSave);
				markIsLater = true;
				if :: !restarted -> copied = false :: else fi; /* a copy that lacks the latest mark is marks.pml's */
				for (n : 1 .. MOST) {
					if
#ifdef BUG_DELETES_ALL_BUT_THE_LATEST
					:: listed >= BIT(n + 1) -> store = store & ~(listed & BIT(n))
#else
					:: n < seen -> store = store & ~(listed & BIT(n))
#endif
					:: else
					fi
				}
			:: else -> assert(restarted)
			fi;
			n = 0; busy--
		}
	:: else -> break
	od
}

active proctype operator() {
	byte lastThen;
	atomic { copy = store; lastThen = lastSave; copied = true }
	atomic {
		copied && !busy && !own[0] && !own[1] ->
		store = copy; restarted = true; lacksSave = lastSave > lastThen
	}
}
