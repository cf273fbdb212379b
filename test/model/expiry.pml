/*
 * A time to live, for one sandbox: its owner, a gateway, its host and any janitor. Each atomic block is one etcd
 * transaction or one call. Any process may stall at any point.
 *
 * The promise: a sandbox is removed only if its owner has let a whole life pass, not counting the time for which it was
 * kept waiting; and one that is not running only a day after that. Nor is one paused for a life that has been renewed.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define TTL 2
#define DAY 3

mtype = { running, stored, paused, removed };

/* etcd. `life` names the end that is written there, and `left` is the time until it. */
mtype state = running;
byte rev, life, left = TTL;
bool lapsed;

/* The host is keeping a call of the owner's waiting, and has done so for `owed` of this life. */
bool busy;
byte owed;

/* The truth: the time since the last renewal, without and with waits. */
byte free, age;

active proctype clock() {
end:	do
	:: d_step {
		if
		:: left > 0 -> left--; owed = owed + busy
		:: else -> owed = (owed > 0 && !busy -> owed - 1 : owed)
		fi;
		free = (free < TTL && !busy -> free + 1 : free);
		age = (age < TTL + DAY -> age + 1 : age)
	   }
	od
}

/* A renewal is one write by a gateway, whatever the host is doing. It revives a sandbox that has lapsed. */
active proctype owner() {
	byte n;
end:	do
	:: atomic { n < 2 && state != removed -> n++; rev++; life++; left = TTL; lapsed = false; owed = 0; free = 0; age = 0 }
	od
}

/* A save that the owner waits for, and at any time a drain or a loss. */
active proctype host() {
	atomic { state == running -> busy = true }
	atomic {
		busy = false;
		if
		:: state == running -> rev++
		:: else
		fi
	}
}

active proctype drain() {
	atomic { state == running && !busy -> state = stored; rev++ }
}

active [2] proctype janitor() {
	byte at, which;
end:	do
	:: atomic { state == stored && left == 0 -> at = rev }
	   atomic {
		if
#ifdef BUG_STORED_EXPIRES_AT_ONCE
		:: at == rev ->
#else
		:: at == rev && !lapsed -> lapsed = true; life++; left = DAY; rev++
		:: at == rev && lapsed ->
#endif
			assert(age >= TTL + DAY); state = removed; rev++
		:: else
		fi;
		at = 0
	   }
	:: atomic { state == running && left == 0 -> at = rev; which = life }
	   if
#if defined(BUG_HOST_IS_NOT_ASKED)
	   :: true ->
#elif defined(BUG_WAITS_COUNT)
	   :: !busy ->
#else
	   :: !busy && owed == 0 ->
#endif
		atomic {
			if
#ifdef BUG_DESTROY_UNGUARDED
			:: state == running ->
#else
			:: at == rev ->
#endif
				assert(free >= TTL); state = removed; rev++
#ifdef BUG_PAUSE_UNGUARDED
			:: state == running ->
#else
			:: state == running && which == life ->
#endif
				assert(free >= TTL); state = paused; rev++
			:: true
			fi;
			at = 0; which = 0
		}
	   :: at = 0; which = 0
	   fi
	od
}
