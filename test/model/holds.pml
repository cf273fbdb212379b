/*
 * A hold by label, for one sandbox (internal/ledger/holds.go): the gateways of a hold and of a resume, the sandbox's host, which may die,
 * another pause, a janitor, and whoever would remove the sandbox, by a recovery or an expiry. Each atomic block is one etcd
 * transaction or one call. Any process may stall at any point.
 *
 * The promises, from the hold's answer until a resume begins: the sandbox is not removed; it is paused with a hold, or an order
 * still says that it must be. And once a resume that began after that answer has been answered, the hold never acts again.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

mtype = { running, paused, removed };

/* etcd: the record, whether it has the hold's key, and the orders. A resume's order counts only if it is later than the hold's. */
mtype state = running;
byte rev;
bool onHold, hasKey, holdOrder, resumeOrder, callSpent;
byte stamp;

/* The host has accepted the hold and not committed it, or is committing a pause. */
bool alive = true, owed, committing;

/* The truth. */
bool held, resuming, resumed;

#define AWAITS (state == running && !hasKey)
#ifdef BUG_RESUME_LEAVES_NO_ORDER
#define HOLDS (holdOrder && AWAITS)
#else
#define HOLDS (holdOrder && !resumeOrder && AWAITS)
#endif

active proctype promise() {
end:	if
	:: atomic { held && !resuming && !(state == paused && onHold) && !HOLDS -> assert(false) }
	:: atomic { resumed && (HOLDS || state == paused && onHold) -> assert(false) }
	fi
}

/* A host takes no hold during a commit, so the commit has it or the hold finds the sandbox gone. */
#ifdef BUG_ACCEPT_DURING_A_COMMIT
#define ACCEPTS alive
#else
#define ACCEPTS (alive && !committing)
#endif

/* Two tries of the call. Each acts on what it lists, and then writes the order together with the call's key. */
active [2] proctype hold() {
	atomic {
		if
		:: hasKey || state == removed
		:: !hasKey && state == paused -> onHold = true; hasKey = true; rev++
		:: !hasKey && state == running && ACCEPTS -> owed = true
		fi
	}
	atomic {
		if
#ifdef BUG_LATE_TRY_WRITES_THE_ORDER
		:: true ->
#else
		:: !callSpent ->
#endif
			callSpent = true; stamp++;
#ifndef BUG_NO_ORDER
			holdOrder = true; resumeOrder = false
#endif
		:: else
		fi;
		held = held || state != removed
	}
}

/* The hold's own pause, or any other. */
active proctype host() {
	bool carries;
	byte at, n;
end:	do
	:: atomic { alive && state == running && (owed || n == 0) -> n = 1; committing = true; carries = owed && !hasKey; at = rev }
	   atomic {
		if
		:: alive && rev == at -> state = paused; onHold = carries; hasKey = hasKey || carries; owed = false; rev++
		:: else
		fi;
		committing = false; carries = false; at = 0
	   }
	od
}

active proctype crash() {
	atomic { alive = false; owed = false }
}

/* It reminds the host, and removes the orders that hold nothing. */
active proctype janitor() {
	byte at;
end:	do
	:: atomic { HOLDS && ACCEPTS -> owed = true }
#ifdef BUG_SWEEP_AN_ORDER_THAT_HOLDS
	:: atomic { holdOrder -> at = stamp }
#else
	:: atomic { holdOrder && !HOLDS -> at = stamp }
#endif
	   atomic { holdOrder = holdOrder && stamp != at; at = 0 }
#ifdef BUG_SWEEP_THE_RESUME_FIRST
	:: resumeOrder = false
#else
	:: atomic { !holdOrder -> resumeOrder = false }
#endif
	od
}

/* A recovery or an expiry. It reads the record, then the orders, and its transaction requires both unchanged. */
active proctype remover() {
	byte at, orders;
	atomic { state == running || state == paused && !onHold -> at = rev }
#ifdef BUG_REMOVE_WITHOUT_LOOKING
	orders = stamp;
#else
	atomic { !HOLDS -> orders = stamp }
#endif
	atomic {
#ifdef BUG_REMOVE_UNGUARDED
		rev == at
#else
		rev == at && stamp == orders
#endif
		-> state = removed; rev++
	}
}

/*
 * A lost sandbox comes back on another host, which knows nothing of the hold, and so spends no key. The model takes it that no
 * late try reaches that host. BUG_LATE_TRY_AFTER_A_LOSS is the code as it is if one does: see journal/bugs/late-tries.md.
 */
active proctype resume() {
	atomic { held -> resuming = true }
	atomic { resumeOrder = holdOrder }
	atomic {
		state != removed && !(alive && committing);
		if
		:: state == running && alive ->
#ifndef BUG_CALL_OFF_SPENDS_NO_KEY
			hasKey = hasKey || owed;
#endif
			skip
		:: else ->
			state = running; onHold = false;
#ifdef BUG_LATE_TRY_AFTER_A_LOSS
			alive = true
#endif
		fi;
		owed = false; rev++; resumed = true
	}
}
