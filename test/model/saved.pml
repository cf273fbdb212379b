/*
 * A store is replaced by an earlier copy of itself. Two hosts save and resume, and a janitor puts marks and deletes witnesses.
 * Each atomic block is one etcd transaction, or one store call with its guard.
 *
 * The replacement may come at any moment, also while a witness is unpublished or a mark unconfirmed. Hosts are assumed to save
 * nothing until the witnesses from before it have been published, as when it takes two seconds. The janitor does not wait for that.
 *
 * The promise: a copy that lacks a save's witness or the confirmed mark gets no save, nor a mark once the witnesses are published.
 * A store that has not gone back is never refused.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define MOST 4
#define BIT(n) (1 << (n))

/* etcd: the count of witnesses, the published one and the mark that it stands for, and the confirmed mark. */
byte count, published, publishedMark, confirmed;
/* Whether the mark was confirmed after the witness was published. Only the broken variants look at it. */
bool markIsLater;

/* The witnesses and the highest mark in the store, and in its copy. The latest witness that follows a save is lastSave. */
byte store, copy, mark, copysMark, lastSave;
bool restarted, lacksSave;

/* Each host's unpublished witness with the mark that it stands for, and the last mark that the host has found. */
byte own[2], ownMark[2], found[2];
/* The hosts' calls that are under way, and whether a witness from before the replacement is still unpublished. */
byte busy;
bool settling;

#if defined(BUG_LATER_WITNESS_WILL_DO)
#define HAS(n) (n == 0 || store >= BIT(n))
#elif defined(BUG_LATER_MARK_STANDS_FOR_A_WITNESS)
#define HAS(n) (n == 0 || n == published && markIsLater || (store & BIT(n)) != 0)
#else
#define HAS(n) (n == 0 || (store & BIT(n)) != 0)
#endif

#ifdef BUG_LATER_PUBLICATION_STANDS_FOR_A_MARK
#define PASSES(w, itsMark) (HAS(w) && (w != 0 && !markIsLater || mark >= confirmed))
#else
#define PASSES(w, itsMark) (HAS(w) && (itsMark >= confirmed || mark >= confirmed))
#endif

active [2] proctype host() {
	byte w;
	bool passes;
	do
	:: atomic { count < MOST && !settling -> count++; w = count; busy++ }
		if
		:: atomic { store = store | BIT(w); busy--; w = 0 } /* a resume, whose witness is not guarded */
		:: atomic {
			store = store | BIT(w);
			if
			:: own[_pid] > published -> passes = PASSES(own[_pid], ownMark[_pid])
			:: else -> passes = PASSES(published, publishedMark)
			fi;
			if
			:: passes ->
				assert(!lacksSave && mark >= confirmed);
				own[_pid] = w; ownMark[_pid] = found[_pid]; found[_pid] = confirmed;
				lastSave = (w > lastSave -> w : lastSave)
			:: else -> assert(restarted)
			fi;
			busy--; w = 0; passes = false
		}
		fi
	:: atomic { /* a renewal */
		own[_pid] ->
		if
#ifdef BUG_PUBLISHES_AN_EARLIER_ONE
		:: true ->
#else
		:: own[_pid] > published ->
#endif
			published = own[_pid]; publishedMark = ownMark[_pid]; markIsLater = false
		:: else
		fi;
		own[_pid] = 0; ownMark[_pid] = 0;
		settling = settling && (own[0] || own[1])
	}
	od
}

active proctype janitor() {
	byte listed, seen, n, round;
	bool passes;
	do
	:: atomic {
		round < 2 -> round++;
		listed = store; seen = published; passes = PASSES(published, publishedMark) && mark >= confirmed;
#ifdef BUG_MARK_UNCHECKED
		passes = true;
#endif
		if
		:: passes -> assert(!lacksSave || settling); mark = round
		:: else -> assert(restarted)
		fi
	}
		if
		:: passes ->
			atomic { confirmed = round; markIsLater = true }
			atomic {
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
				n = 0; listed = 0; seen = 0
			}
		:: else
		fi
	:: else -> break
	od
}

active proctype operator() {
	byte lastThen;
	atomic { copy = store; copysMark = mark; lastThen = lastSave }
	atomic {
		!busy ->
		store = copy; mark = copysMark; restarted = true; lacksSave = lastSave > lastThen; settling = own[0] || own[1]
	}
}
