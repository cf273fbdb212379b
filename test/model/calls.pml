/*
 * One call by label, of which two gateways each make a try, and two sandboxes that gain and lose the label at any time.
 * Each atomic block is one etcd transaction. The call is answered when either try ends; the other may be held up for any time.
 * Meanwhile the janitor forgets the call's key, or a restore of etcd does. After the answer, a third sandbox may be paused.
 *
 * The promises (rule 14): no try acts after the answer, and the answer covers every sandbox that has had the label all along.
 * They rest on the client making no new try once the key has been spent for REPEAT_TIME.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */
#define CHANGES 3

/* In steps of the clock. The first three must add up to no more than KEY_MEMORY. */
#define REPEAT_TIME 1
#define TICKET_LIFE 1
#define STILLNESS 1
#ifdef BUG_KEY_FORGOTTEN_TOO_SOON
#define KEY_MEMORY 2
#else
#define KEY_MEMORY 3
#endif

/* etcd: when each record was last written, when its entry in the label index was created, and when the key was spent. */
byte now = 1, record[2] = 1, spent;
byte entry[2] = {1, 0};
bool done[2], answered;

/* The clock, its reading when the key was first spent, whether etcd has been restored, and the revision of the pause. */
byte clock, spentAt, paused;
bool everSpent, restored;

/* A gateway ends a try that it has had for too long, and every try at a restore. */
#ifdef BUG_TRY_OUTLASTS_STILLNESS
#define ENDED (restored != history)
#else
#define ENDED (clock - admitted > STILLNESS || restored != history)
#endif

inline pass() {
	for (id : 0 .. 1) {
		do
		:: atomic { read = record[id]; has = entry[id] != 0 && !done[id] }
#ifndef BUG_KEY_READ_BEFORE_LISTING
		   bound = spent;
#endif
#if defined(BUG_REPEAT_DOES_NOTHING)
		   has = has && (bound == 0 || mine);
#elif !defined(BUG_KEY_IGNORED)
		   has = has && (bound == 0 || entry[id] != 0 && entry[id] <= bound);
#endif
		   atomic {
			if
			:: ENDED -> goto end_dropped
			:: !ENDED && !has -> break
#ifdef BUG_WRITE_UNGUARDED
			:: !ENDED && has ->
#else
			:: !ENDED && has && record[id] == read ->
#endif
				assert(!answered); now++; record[id] = now; done[id] = true; break
			:: else
			fi
		   }
		od
	}
}

inline spend() {
	atomic {
		if
		:: ENDED -> goto end_dropped
		:: !ENDED && spent == 0 -> now++; spent = now; mine = true; spentAt = clock; everSpent = true
		:: else
		fi
	}
}

active [2] proctype try() {
	byte id, read, bound, issued, rev, admitted;
	bool has, mine, history;

	/* The client sends it with a new ticket. One that is refused is simply another try that has not been sent yet. */
end_unsent:
	atomic {
#ifdef BUG_CLIENT_REPEATS_FOR_EVER
		!answered ->
#else
		!answered && (!everSpent || clock - spentAt < REPEAT_TIME) ->
#endif
		issued = clock; rev = now; history = restored
	}

	/* A proxy holds it, and then the gateway checks the ticket. */
	atomic {
#ifdef BUG_TICKET_OUTLIVES_RESTORE
		history = restored;
#endif
		if
#ifndef BUG_TICKET_UNCHECKED
		:: clock - issued > TICKET_LIFE -> goto end_dropped
#endif
		:: history != restored -> goto end_dropped
		:: else -> admitted = clock; issued = 0
		fi;

		/* Were it a call to the third sandbox, it would now resume that. */
#ifdef BUG_OLDER_TICKET_WAKES
		assert(paused == 0);
#else
		assert(paused == 0 || rev < paused);
#endif
		rev = 0
	}

	bound = spent;
	if
	:: pass() /* a pause or a destroy, which looks for latecomers */
#ifndef BUG_SPENT_AFTER_LAST_LISTING
	:: skip
#endif
	fi;
	spend();
#ifndef BUG_SPENT_AFTER_LAST_LISTING
	bound = spent;
	pass();
#endif
	atomic {
		if
		:: ENDED
		:: else -> answered = true; assert(done[0] || entry[0] != 1)
		fi
	}
end_dropped:
	false
}

active proctype trainer() {
	byte n, id;
end:	do
	:: atomic { n < CHANGES -> n++; select(id : 0 .. 1); now++; record[id] = now; entry[id] = (entry[id] == 0 -> now : 0); id = 0 }
	:: atomic { answered && paused == 0 -> now++; paused = now }
	od
}

active proctype cluster() {
end:	do
	:: atomic { everSpent && clock < KEY_MEMORY + 1 -> clock++ }
	:: atomic { spent != 0 && clock - spentAt >= KEY_MEMORY -> spent = 0 }
	:: atomic { answered && !restored -> restored = true; spent = 0 }
	od
}
