/*
 * One call by label, of which two gateways each make a try, and two sandboxes that gain and lose the label at any time.
 * Each atomic block is one etcd transaction. The call is answered when either try ends; the other may be held up for any time.
 *
 * The promises (rule 14): no try acts after the answer, and the answer covers every sandbox that has had the label all along.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */
#define CHANGES 3

/* etcd: when each record was last written, when its entry in the label index was created, and when the key was spent. */
byte now = 1, record[2] = 1, spent;
byte entry[2] = {1, 0};
bool done[2], answered;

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
			:: !has -> break
#ifdef BUG_WRITE_UNGUARDED
			:: has ->
#else
			:: has && record[id] == read ->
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
		:: spent == 0 -> now++; spent = now; mine = true
		:: else
		fi
	}
}

active [2] proctype try() {
	byte id, read, bound;
	bool has, mine;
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
	atomic { answered = true; assert(done[0] || entry[0] != 1) }
}

active proctype trainer() {
	byte n, id;
end:	do
	:: atomic { n < CHANGES -> n++; select(id : 0 .. 1); now++; record[id] = now; entry[id] = (entry[id] == 0 -> now : 0) }
	od
}
