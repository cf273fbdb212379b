/*
 * Rule 5 with a long lease; terms.pml has the short one, and the enrolment's own rules.
 * A host lengthens its lease, renews it in etcd, and extends it through the store. A janitor takes its sandbox over.
 * etcd may be restored from any earlier moment, and that is noticed only if the store has a later witness.
 * Each atomic block is one etcd transaction or one store call. Anybody may stall for ever at any point.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define SHORT 1
#define LONG 3

/* etcd: the term in the host's record, and whether its record or beat has changed since the janitor read them. */
byte recorded = SHORT;
bool live = true, suspected, changed, raised, away, restored;
/* An etcd that was restored in silence is like any other. One that is known to be restored lets nothing start before newHost has waited. */
bool declared;

/* The store. */
bool leaseObject, proof, revoked, witness, returned;

/* The host's lease, and the ticks that are left of it and of its last extension. */
byte term = SHORT, left, extensionLeft;
/* Ticks, plus one, since each request was sent and each wait began. */
byte renewalSent, proofSent, sinceRead, sinceRevoked, sinceAway, newHostWait;
/* The term that the janitor has read. */
byte read;
/* The janitor has been unable to read etcd for longer than the short term. */
bool interrupted;
/* There is a revocation that the host has not listed. */
bool unlisted;
/* The host has found the suspicion, and the renewal that is on its way was sent before the store knew of that. */
bool knows, early;
/* The sandbox runs elsewhere. */
bool taken;

#define AGE(t) t = (t > 0 && t <= LONG -> t + 1 : t)
#define SPEND(t) t = (t > 0 -> t - 1 : 0)
#define LEFT(sent) (term + 1 > sent -> term + 1 - sent : 0)
#define EXTEND(sent) left = (LEFT(sent) > left -> LEFT(sent) : left)
#define REVOKE revoked = true; unlisted = true
#define ANSWERS (live && !away && !restored)

active proctype promise() {
end:	atomic { taken && left > 0 -> assert(false) }
}

active proctype clock() {
end:	do
	:: d_step {
		SPEND(left); SPEND(extensionLeft);
		AGE(renewalSent); AGE(proofSent); AGE(sinceRead); AGE(sinceRevoked); AGE(sinceAway); AGE(newHostWait)
	   }
	od
}

active proctype renewer() {
end:	do
	:: atomic { renewalSent = 1; early = !returned }
	   atomic { ANSWERS -> changed = true; knows = knows || suspected }
	   atomic {
		byte long = term;
#if defined(BUG_LONG_AS_SOON_AS_STORED)
		term = (knows && !returned -> SHORT : term);
#elif !defined(BUG_LONG_AFTER_A_SUSPICION)
		term = (knows && early -> SHORT : term);
#endif
		EXTEND(renewalSent);
		term = long; long = 0; renewalSent = 0; early = false
	   }
	od
}

/* A host that has been suspected tells the store before it takes the long lease again, or clears a revocation. There is one suspicion here. */
active proctype returner() {
	atomic { revoked -> unlisted = false }
	atomic { ANSWERS -> changed = true; knows = true }
#ifdef BUG_CLEAR_BEFORE_STORING
	revoked = unlisted;
	returned = true
#else
	returned = true;
	revoked = unlisted
#endif
}

/* Both authorities hear of the long lease before the host takes it. A host that registers at level 4 has no earlier record. */
active proctype lengthener() {
#ifndef BUG_LONG_AT_ANY_LEVEL
	raised;
#endif
#ifndef BUG_LONG_WITHOUT_RECORD
	atomic { ANSWERS -> recorded = LONG; changed = true }
#endif
#ifndef BUG_LONG_WITHOUT_WITNESS
	witness = true;
#endif
#ifndef BUG_LONG_WITHOUT_OBJECT
	leaseObject = true;
#endif
#ifndef BUG_LONG_WITHOUT_RENEWING
	atomic { ANSWERS -> changed = true }
#endif
	term = LONG
}

/* A proof stays in the store for as long as the extension that it has earned. */
active proctype extender() {
end:	do
	:: proofSent = 1;
	   proof = true;
	   if
	   :: !revoked -> atomic { EXTEND(proofSent); extensionLeft = LEFT(proofSent); proofSent = 0 }
	   :: revoked -> proofSent = 0
	   fi
#ifdef BUG_PROOF_DELETED_EARLY
	:: proof = false
#else
	:: atomic { extensionLeft == 0 -> proof = false }
#endif
	od
}

/* With no proof in the store, the lease is one that etcd granted, and it counts from when the janitor first read that beat. */
active proctype janitor() {
	bool extended;
end:	do
	:: atomic { !away -> read = recorded; changed = false; interrupted = false; sinceRead = 1; sinceRevoked = 0 }
	   atomic {
		!away;
		if
		:: !changed && !(interrupted && read == LONG) -> suspected = true
		:: else -> read = 0; sinceRead = 0; goto end
		fi
	   }
#ifdef BUG_LIST_BEFORE_REVOKING
	   extended = proof;
	   atomic { REVOKE; sinceRevoked = 1 }
#else
	   atomic { REVOKE; sinceRevoked = 1 }
	   extended = proof;
#endif
	   if
#ifdef BUG_IGNORE_PROOFS
	   :: read == LONG && sinceRead > read
#else
	   :: read == LONG && !extended && sinceRead > read
#endif
	   :: sinceRevoked > read
	   fi;
	   /* After a gap the count stands, if a later revocation's listing shows that the host has not returned. */
	   if
	   :: atomic { interrupted && !away -> REVOKE }
#ifdef BUG_IGNORE_RETURNS
	      interrupted = false
#else
	      interrupted = returned
#endif
	   :: skip
	   fi;
	   atomic {
		!away;
		if
#ifdef BUG_COUNT_THROUGH_AN_OUTAGE
		:: live && !changed && !declared -> live = false; taken = true
#elif defined(BUG_COUNT_A_SHORT_LEASE_THROUGH)
		:: live && !changed && !declared && !(interrupted && read == LONG) -> live = false; taken = true
#else
		:: live && !changed && !declared && !interrupted -> live = false; taken = true
#endif
		:: else
		fi;
		read = 0; extended = false; sinceRead = 0; sinceRevoked = 0
	   }
	od
}

active proctype operator() {
	raised = true
}

/* A restore takes longer than the short term, but not than the long one. The beat may go back to the one that the janitor has read. */
active proctype restore() {
	atomic { away = true; sinceAway = 1 }
	atomic {
		sinceAway > SHORT -> sinceAway = 0; away = false; restored = true; interrupted = true;
		if
		:: declared = true /* the host is forgotten, and has claimed the sandbox since, which left a witness */
		:: recorded == LONG -> recorded = SHORT; changed = read != SHORT; declared = witness
		:: changed = read != recorded
		:: changed = true
		fi
	}
}

/* The first host of the next era. Until the level is raised it may be of 0.2.0, which knows only the short term. */
active proctype newHost() {
	byte wait;
	atomic {
		declared;
		if
#ifdef BUG_SHORT_WAIT_AFTER_A_RESTORE
		:: wait = SHORT
#else
		:: wait = (leaseObject -> LONG : SHORT)
#endif
		:: !raised -> wait = SHORT
		fi
	}
	atomic { REVOKE; newHostWait = 1 }
	atomic { newHostWait > wait -> taken = true }
}
