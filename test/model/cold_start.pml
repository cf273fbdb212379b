/*
 * A restore test starts from a fresh copy of etcd on the real store, so nothing shows that it is a copy. Any of the original's
 * janitor and host may be running. Each of the test's janitors may crash and start again. Each atomic block is one etcd transaction
 * or one store call. The claim's duration is modelled as a wait until every running member of the original has looked once.
 *
 * The promise: the test deletes no pack, and puts no mark while the original runs, as that would end the original's sandboxes.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

/* The original's janitor and host. */
bool running[2], looked[2], begun;

/* The store. */
bool claim, objection;

/* The test's etcd: the original's members are still listed there, collection is locked, and a janitor of its own has judged its start. */
bool listed, locked, vouched;

active [2] proctype original() {
	begun;
	do
	:: atomic {
		running[_pid] && claim ->
#ifdef BUG_ONLY_JANITORS_OBJECT
		objection = objection || _pid == 0;
#else
		objection = true;
#endif
		looked[_pid] = true
	}
	od
}

active proctype janitor() {
	byte life;
	bool objected;
	atomic {
		if :: running[0] = true :: true fi;
		if :: running[1] = true :: true fi;
		if :: listed = true :: !running[0] && !running[1] fi; /* a member that has crashed is listed too */
		begun = true
	}
	do
	:: life < 3 -> life++; objected = false;
		if
		:: vouched
		:: else ->
			if
#ifdef BUG_FORGETS_OBJECTION
			:: listed ->
#else
			:: listed || locked ->
#endif
				atomic { objection = false; looked[0] = false; looked[1] = false }
				claim = true;
				(looked[0] || !running[0]) && (looked[1] || !running[1]);
#ifndef BUG_IGNORES_OBJECTION
				objected = objection;
#endif
				claim = false
			:: else
			fi;
#ifndef BUG_NO_LOCK
			locked = true;
#endif
			if :: listed = false :: true fi /* its failover has given the original's members up */
		fi;
		if
		:: !objected ->
			assert(!running[0] && !running[1]); /* it puts a mark */
			assert(locked); /* or else it collects */
			if :: vouched = true :: true fi /* it is still running when the next starts */
		:: else
		fi
	:: else -> break
	od
}
