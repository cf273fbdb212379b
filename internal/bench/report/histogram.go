package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Number is a float that may be infinite, which JSON spells "inf".
type Number float64

// Infinite is the wait for something that failed.
var Infinite = Number(math.Inf(1))

// Millis converts a duration.
func Millis(d time.Duration) Number { return Number(d.Seconds() * 1000) }

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if n == Infinite {
		return []byte(`"inf"`), nil
	}
	return json.Marshal(math.Round(float64(n)*1000) / 1000)
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(data []byte) error {
	if string(data) == `"inf"` {
		*n = Infinite
		return nil
	}
	return json.Unmarshal(data, (*float64)(n))
}

// in formats n for people. Milliseconds and bytes are scaled.
func (n Number) in(unit string) string {
	switch {
	case n == Infinite:
		return "infinite"
	case unit == "ms" && math.Abs(float64(n)) >= 1000:
		return fmt.Sprintf("%.2f s", n/1000)
	case unit == "bytes" && n >= 1<<30:
		return fmt.Sprintf("%.2f GiB", n/(1<<30))
	case unit == "bytes":
		return fmt.Sprintf("%.2f MiB", n/(1<<20))
	case unit == "x":
		return fmt.Sprintf("%.2fx", n)
	}
	return fmt.Sprintf("%.1f %s", n, unit)
}

// Histogram holds times in buckets 0.5% wide, and merges without loss.
type Histogram struct {
	Count  int `json:"count"`
	Failed int `json:"failed"` // of Count; these are infinite
	// Bucket i holds the times of up to growth^i microseconds.
	Buckets map[int]int `json:"buckets"`
	// P50, P99 and Max are filled in by Report.Conclude.
	P50 Number `json:"p50_ms"`
	P99 Number `json:"p99_ms"`
	Max Number `json:"max_ms"`
}

const growth = 1.005

func (h *Histogram) add(ms Number) {
	h.Count++
	if ms == Infinite {
		h.Failed++
		return
	}
	h.Buckets[int(math.Ceil(math.Log(max(1, float64(ms)*1000))/math.Log(growth)))]++
}

func (h *Histogram) merge(other *Histogram) {
	h.Count, h.Failed = h.Count+other.Count, h.Failed+other.Failed
	for i, n := range other.Buckets {
		h.Buckets[i] += n
	}
}

// quantile returns the top of the bucket that holds the sample of nearest rank, so it never flatters.
func (h *Histogram) quantile(q float64) Number {
	left := rank(q, h.Count)
	for _, i := range slices.Sorted(maps.Keys(h.Buckets)) {
		if left -= h.Buckets[i]; left <= 0 {
			return Number(math.Pow(growth, float64(i)) / 1000)
		}
	}
	return Infinite
}

func rank(q float64, count int) int { return max(1, int(math.Ceil(q*float64(count)-1e-9))) }

// Quantile returns the sample of nearest rank. There must be one.
func Quantile(q float64, samples []Number) Number {
	return slices.Sorted(slices.Values(samples))[rank(q, len(samples))-1]
}
