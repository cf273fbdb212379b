/*
 * Rule 5 within one host: no sandbox runs for longer than GRACE beyond the daemon's last deadline.
 * The daemon, the warden and the backstop may each stall for ever at any point. The kernel's timer does not.
 *
 * Defining one of the BUG_ names breaks one rule; check.sh shows that each fails.
 */

#define TERM 2
#define GRACE 1
#define END 9

/* Any other message is a deadline. */
#define FROZEN 0
chan daemonToWarden = [2] of { byte };
chan daemonToBackstop = [2] of { byte };
chan wardenToBackstop = [2] of { byte };
bool firstArmed, armed;

/* timer is when the kernel kills the backstop, and with it the daemon and the sandboxes. Zero is never. */
byte now, deadline, timer;
bool started, frozen, killed;
/* The backstop has the warden's word that the sandboxes are frozen. */
bool resting;
#define FIRE killed = timer != 0 && now >= timer

active proctype promises() {
end:	if
	:: atomic { started && !frozen && !killed && now > deadline + GRACE -> assert(false) }
	:: atomic { killed && resting -> assert(false) } /* HS-1 and HS-2 */
	fi
}

active proctype clock() {
end:	do
	:: d_step { now < END && !killed -> now++; FIRE }
	od
}

active proctype daemon() {
end:	do
	:: atomic { now + TERM > deadline -> deadline = now + TERM }
	   daemonToBackstop ! deadline;
#ifndef BUG_START_BEFORE_ARMING
	   firstArmed;
#endif
	   started = true;
	   daemonToWarden ! deadline
	od
}

active proctype warden() {
	byte known;
end:	do
	:: daemonToWarden ? known
	:: known != 0 && now >= known && !frozen ->
#ifdef BUG_WORD_BEFORE_FREEZING
	   wardenToBackstop ! FROZEN; frozen = true
#else
	   frozen = true; wardenToBackstop ! FROZEN
#endif
	:: now < known && frozen ->
	   armed = false;
	   wardenToBackstop ! known;
#ifndef BUG_THAW_BEFORE_ARMING
	   armed;
#endif
	   frozen = false
	od
}

active proctype backstop() {
	byte latest, m;
end:	do
	:: atomic { !killed && nempty(daemonToBackstop) ->
		daemonToBackstop ? m;
		latest = (m > latest -> m : latest);
#ifdef BUG_ARM_WHILE_FROZEN
		timer = latest + GRACE;
#else
		timer = (resting -> 0 : latest + GRACE);
#endif
		FIRE; firstArmed = true; m = 0
	   }
	:: atomic { !killed && nempty(wardenToBackstop) ->
		wardenToBackstop ? m;
		latest = (m > latest -> m : latest);
		resting = m == FROZEN;
		timer = (resting -> 0 : latest + GRACE);
		FIRE; armed = armed || !resting; m = 0
	   }
	od
}
