package host

import (
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

const forwardHeld = "a gateway held up a connection to one of its ports"

// A suspect is the part of a command.Table that a beatWatch needs.
type suspect interface {
	Suspect(reason string) (withdraw func())
	Harm(reason string)
}

// A beatWatch listens for a gateway's messages on one forwarded connection. See DialRequest.beats.
//
// During a silence nobody can know whether data is being held, so any result that leaves is interrupted. When the
// gateway is heard again, the sandbox is harmed only if the connection was in use. An idle one has lost nothing.
type beatWatch struct {
	commands suspect
	timer    *time.Timer

	mu sync.Mutex
	// listening is when the present wait for a message began. It is zero while the host is busy with the last one.
	listening time.Time
	// spoke is when the program last sent data, or ended it.
	spoke time.Time
	// withdraw is set from a silence until it has been judged. The silence lasted from quietFrom, and until quietUntil unless that is zero.
	withdraw              func()
	quietFrom, quietUntil time.Time
}

func watchBeats(commands suspect) *beatWatch {
	w := &beatWatch{commands: commands}
	w.timer = time.AfterFunc(api.LongestSilence, w.suspect)
	return w
}

func (w *beatWatch) suspect() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.listening.IsZero() || time.Since(w.listening) < api.LongestSilence {
		return
	}
	w.quietUntil = time.Time{}
	if w.withdraw == nil {
		w.withdraw, w.quietFrom = w.commands.Suspect(forwardHeld), w.listening
	}
}

// programSpoke may be called on a nil watch.
func (w *beatWatch) programSpoke() {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spoke = time.Now()
}

// receive returns next's first message that is not empty. A nil watch returns any.
func (w *beatWatch) receive(next func() (*api.DialRequest, error)) (*api.DialRequest, error) {
	if w == nil {
		return next()
	}
	for {
		w.mu.Lock()
		w.listening = time.Now()
		w.mu.Unlock()
		w.timer.Reset(api.LongestSilence)
		req, err := next()
		w.timer.Stop()
		isBeat := err == nil && len(req.Data) == 0 && !req.End
		w.judge(isBeat)
		if !isBeat {
			return req, err
		}
	}
}

// judge comes before the program can see what has been received.
func (w *beatWatch) judge(isBeat bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listening = time.Time{}
	switch {
	case w.withdraw == nil:
		return
	case !isBeat || w.spoke.After(w.quietFrom.Add(-api.BeatInterval)):
		w.commands.Harm(forwardHeld)
	case w.quietUntil.IsZero(): // a gateway that wakes may send a beat before the data that has waited for it
		w.quietUntil = time.Now()
		return
	case time.Since(w.quietUntil) < api.LongestSilence:
		return
	}
	w.withdraw()
	w.withdraw = nil
}
