package api

import "time"

const (
	// BeatInterval is how often a gateway and a host hear from each other while a program may be waiting for what passes between them.
	BeatInterval = 250 * time.Millisecond
	// LongestSilence is that interval plus the second that any fault may take, and a little for the round trip.
	LongestSilence = 1300 * time.Millisecond
)
