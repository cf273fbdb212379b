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

type replayTime struct{ first, again time.Time }

// with adds a call that begins again now.
func (times replayTimes) with(first time.Time) replayTimes {
	return append(times, replayTime{first, time.Now()})
}

// later gives a time from among the lost calls, or since, that at which the next of them began again.
func (times replayTimes) later(at time.Time) time.Time {
	if len(times) == 0 || !at.After(times[0].first) || !at.Before(times[len(times)-1].again) {
		return at
	}
	next := slices.IndexFunc(times, func(call replayTime) bool { return !call.first.Before(at) })
	if next < 0 {
		next = len(times) - 1
	}
	return times[next].again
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
