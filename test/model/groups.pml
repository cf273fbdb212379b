/*
 * One group of two siblings: two writers, and a reader. Each atomic block is one etcd transaction. A writer reads a member,
 * and later rewrites it in place, splits it off or deletes it. If only the group has changed, it tries again on the new version.
 *
 * The promises: exactly one record owns an id until that is deleted, and a reader finds it. A write lands only on the version
 * of the member that was read, and undoes no sibling's.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */
#define WRITES 3

/* etcd. Each is the revision at which it was last written, or zero if it is not there. */
byte now = 1, group = 1, member[2] = 1, alone[2];
/* The truth: each sandbox's last write, or zero once it has been deleted. */
byte truth[2] = 1;

#define owned(i) (member[i] + alone[i] == truth[i] && (member[i] == 0 || alone[i] == 0))

inline look() { version = group; seen[0] = member[0]; seen[1] = member[1] }

/* Writes the group as it was seen, with one member changed. */
inline put(value) {
	now++; seen[id] = value; member[0] = seen[0]; member[1] = seen[1];
	group = (seen[0] + seen[1] > 0 -> now : 0)
}

active [2] proctype writer() {
	byte n, id, read, version, seen[2];
end:	do
	:: atomic { n < WRITES -> n++; select(id : 0 .. 1); look(); read = member[id] + alone[id] }
	   if
	   :: read == 0
	   :: read != 0 && seen[id] == 0 ->
		atomic {
			if
			:: alone[id] == read -> assert(truth[id] == read); now++; alone[id] = now; truth[id] = now
			:: alone[id] == read -> assert(truth[id] == read); now++; alone[id] = 0; truth[id] = 0
			:: else
			fi
		}
	   :: else ->
again:		skip;
		atomic {
			if
#ifdef BUG_GROUP_UNGUARDED
			:: member[id] == read ->
#else
			:: group == version ->
#endif
				assert(truth[id] == read);
				if
#ifdef BUG_MEMBER_KEEPS_ITS_REVISION
				:: put(read); truth[id] = now
#else
				:: put(now); truth[id] = now
#endif
				:: put(0); truth[id] = 0
#if defined(BUG_SPLIT_LEAVES_THE_MEMBER)
				:: now++; alone[id] = now; truth[id] = now
#elif defined(BUG_SPLIT_IN_TWO_STEPS)
				:: put(0); goto late
#else
				:: put(0); alone[id] = now; truth[id] = now
#endif
				fi
			:: else ->
#ifdef BUG_RETRY_KEEPS_OLD_SIBLINGS
				version = group; seen[id] = member[id];
#else
				look();
#endif
				if
#ifdef BUG_RETRY_IGNORES_THE_MEMBER
				:: seen[id] != 0 -> goto again
#else
				:: seen[id] == read -> goto again
#endif
				:: else
				fi
			fi
		}
	   fi
	od;
late:	skip;
	atomic { now++; alone[id] = now; truth[id] = now }
}

active proctype reader() {
	byte found;
#ifdef BUG_READ_AT_TWO_REVISIONS
	found = alone[0];
	atomic { assert(found + member[0] > 0 || truth[0] == 0) }
#else
	atomic { assert(owned(0) && owned(1)) }
#endif
}
