package client

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"slices"
	"time"
)

// An upload keeps its files' times, and a replay makes other files later. `make` needs both in their first order.

// replayTimes has when each call of a replay had first begun, and when it began again, in order.
type replayTimes []replayTime

type replayTime struct {
	first, again time.Time
	// waited is how long the replay had waited before it.
	waited time.Duration
}

// with adds a call that begins again now, after a wait since last.
func (times replayTimes) with(first, last time.Time) replayTimes {
	return append(times, replayTime{first, time.Now(), time.Since(last)})
}

// later presses the times between two lost calls, in their order, into the wait before the second began again.
func (times replayTimes) later(at time.Time) time.Time {
	if len(times) == 0 || !at.After(times[0].first) || !at.Before(times[len(times)-1].again) {
		return at
	}
	next := slices.IndexFunc(times, func(call replayTime) bool { return !call.first.Before(at) })
	if next < 0 {
		return times[len(times)-1].again
	}
	call := times[next]
	scale := min(call.waited.Seconds()/call.first.Sub(times[next-1].first).Seconds(), 1)
	return call.again.Add(-time.Duration(float64(call.first.Sub(at)) * scale))
}

// retime returns an archive with the times that those replays give it.
func retime(archive []byte, replays []replayTimes) ([]byte, error) {
	var copied bytes.Buffer
	from, to := tar.NewReader(bytes.NewReader(archive)), tar.NewWriter(&copied)
	for {
		entry, err := from.Next()
		if errors.Is(err, io.EOF) {
			err = to.Close()
			return copied.Bytes(), err
		} else if err != nil {
			return nil, err
		}
		for _, times := range replays {
			entry.ModTime = times.later(entry.ModTime)
		}
		entry.Format = tar.FormatPAX
		if err := to.WriteHeader(entry); err != nil {
			return nil, err
		}
		if _, err := io.Copy(to, from); err != nil {
			return nil, err
		}
	}
}
