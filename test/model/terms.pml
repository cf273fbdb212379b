/*
 * Rule 5 with two authorities. A host renews its term in etcd, and extends it through the store.
 * A janitor takes its sandbox over, or a restore of etcd hands that to a new host.
 * Each atomic block is one etcd transaction or one store call. Anybody may stall for ever at any point.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define TERM 2

mtype = { live, dead, fenced };

/* etcd. renewed says that the beat has changed since the janitor read it. */
mtype member = live;
bool renewed, raised;

/* The store: the host's enrolment, its latest proof, and the revocations of the janitor and of the new host. */
bool enrolment, proof;
byte revocations;
#define BY_JANITOR 1
#define BY_NEW_HOST 2

/* A proxy may answer with a listing that it has kept. */
bool keptAllows, keptProof;

/* Ticks: left in the term, and in the part that etcd gave; since each request was sent, plus one; and of each wait, plus one. */
byte lease, etcdLease, renewalSent, proofSent, janitorWait, newHostWait;

/* What the host knows. */
bool enrolled;
/* The sandbox has been reported lost, or runs elsewhere. */
bool taken;

#define AGE(t) t = (t > 0 && t <= TERM -> t + 1 : t)
#define SPEND(t) t = (t > 0 -> t - 1 : 0)
#define EXTEND(sent) lease = (TERM + 1 - sent > lease -> TERM + 1 - sent : lease)
#define ALLOWS (enrolment && revocations == 0)

active proctype promise() {
end:	atomic { taken && lease > 0 -> assert(false) }
}

active proctype clock() {
end:	do
	:: d_step { SPEND(lease); SPEND(etcdLease); AGE(renewalSent); AGE(proofSent); AGE(janitorWait); AGE(newHostWait) }
	od
}

/* The host lists what the store has of it, enrols, renews in etcd, and then deletes the revocations that it had listed. */
active proctype renewer() {
	byte seen;
	bool enrolling;
end:	do
	:: atomic { seen = revocations; renewalSent = 1 }
	   if
#ifdef BUG_ENROL_AT_ANY_LEVEL
	   :: atomic { enrolling = true }
#else
	   :: atomic { raised -> enrolling = true }
#endif
	      enrolment = true;
#ifdef BUG_ENROL_WITHOUT_RENEWING
	      enrolled = true
#endif
	   :: true
	   fi;
	   atomic { member == live -> renewed = true }
	   atomic { EXTEND(renewalSent); etcdLease = TERM + 1 - renewalSent; renewalSent = 0; enrolled = enrolled || enrolling; enrolling = false }
#ifdef BUG_CLEAR_LATER_REVOCATIONS
	   seen = revocations;
#endif
	   atomic { revocations = revocations & ~seen; seen = 0 }
	od
}

/* The host puts an object of a new name. A listing that shows it is no older than that. */
active proctype extender() {
	bool allows;
end:	do
	:: atomic { enrolled -> proofSent = 1; proof = false; keptProof = false }
	   proof = true;
	   atomic {
		if
		:: allows = ALLOWS
#ifdef BUG_BELIEVE_ANY_LISTING
		:: allows = keptAllows
#else
		:: allows = keptAllows && keptProof
#endif
		fi
	   }
	   atomic {
		if
#ifdef BUG_EXTEND_FROM_REPLY
		:: allows -> lease = TERM
#else
		:: allows -> EXTEND(proofSent)
#endif
		:: else
		fi;
		proofSent = 0; allows = false
	   }
	od
}

active proctype proxy() {
end:	do
	:: d_step { keptAllows = ALLOWS; keptProof = proof }
	od
}

/* Suspicion needs no grounds, and ends nothing: the host is marked dead only after the wait, and only if it has not renewed. */
active proctype janitor() {
	renewed = false;
#if defined(BUG_WAIT_BEFORE_REVOKING)
	janitorWait = 1;
	revocations = revocations | BY_JANITOR;
#elif defined(BUG_NO_REVOCATION)
	janitorWait = 1;
#else
	revocations = revocations | BY_JANITOR;
	janitorWait = 1;
#endif
	janitorWait > TERM;
#ifdef BUG_FENCE_AFTER_A_RENEWAL
	atomic { member == live -> member = dead }
#else
	atomic { member == live && !renewed -> member = dead }
#endif
	atomic { member = fenced; taken = true }
}

/* A janitor of level 1 knows only etcd. It can write until the level is raised. */
active proctype olderJanitor() {
	atomic { !raised && member == live -> member = dead }
	renewalSent == 0 && etcdLease == 0; /* all that its wait can ensure */
	atomic { !raised -> member = fenced; taken = true }
}

active proctype operator() {
	raised = true
}

/* The restored etcd has the sandbox paused. It has forgotten the host, or voids it. */
active proctype newHost() {
	member = (member == live -> dead : member);
#ifndef BUG_CLAIM_AT_ONCE_AFTER_A_RESTORE
	if
	:: enrolment ->
		revocations = revocations | BY_NEW_HOST;
#ifndef BUG_NO_WAIT_AFTER_A_RESTORE
		newHostWait = 1;
		newHostWait > TERM;
#endif
		enrolment = false
	:: else
	fi;
#endif
	/* A restore takes longer than a term, so no term that etcd gave is left. */
	atomic { renewalSent == 0 && etcdLease == 0 -> taken = true }
}
