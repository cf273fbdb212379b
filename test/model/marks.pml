/*
 * Which of two copies of the store is the cluster's. Both begin with its mark. Each has a host that starts and saves,
 * and one has a janitor whose fsck may accept it. Each atomic block is one etcd transaction or one store call.
 *
 * The promise: a save is committed only in the copy that alone has the confirmed mark, and fsck accepts no copy that lacks a save.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

/* etcd. `moved` is the revision of the key that saves are guarded by. */
byte count = 1, stored = 1, moved, awaited;

/* Each copy's highest mark, and whether it has a save of its own. */
byte top[2] = 1;
bool saved[2];

inline raise(me, mayMove) {
	atomic {
		if
#ifdef BUG_RAISE_IGNORES_STORED
		:: count == c ->
#else
		:: count == c && stored == s ->
#endif
			count++; c = count
		:: else -> c = 0
		fi
	}
	top[me] = (c > top[me] -> c : top[me]);
	atomic {
		if
#ifdef BUG_CONFIRM_UNGUARDED
		:: c > 0 ->
#else
		:: count == c && moved == m ->
#endif
			stored = c; s = c; done = true;
			if
			:: mayMove -> moved++; m = moved; awaited = 0
			:: else
			fi
		:: else
		fi
	}
}

active [2] proctype host() {
	byte first = count, c, s, m, a, t, round;
	bool held, done;
	do
	:: round < 3 -> round++;
		t = top[_pid];
		atomic { c = count; s = stored; m = moved; a = awaited; done = false }
		if
		:: t < s -> held = false
#ifdef BUG_ANY_MARK_PROVES
		:: t >= s && s >= a -> done = true
#else
		:: t >= s && s >= a && (held || s > first) -> done = true
#endif
		:: t >= s -> raise(_pid, !held)
		fi;
		held = held || done;
		atomic {
			if
#ifdef BUG_SAVE_UNGUARDED
			:: done ->
#else
			:: done && moved == m ->
#endif
				assert(top[_pid] >= stored && !saved[1 - _pid]); saved[_pid] = true
			:: true
			fi
		}
	:: else -> break
	od
}

active proctype fsck() {
	byte c, s, m, t;
	bool done;
	t = top[1];
	atomic { c = count; s = stored }
	t < s;
	atomic { count == c -> moved++; m = moved; awaited = c + 1 }
	!saved[0];
	raise(1, true)
}
