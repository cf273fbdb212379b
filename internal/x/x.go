// Package x holds temporary switches for experiments.
package x

import (
	"os"
	"strconv"
	"strings"
)

var set = func() map[string]int {
	m := map[string]int{}
	for _, w := range strings.Split(os.Getenv("FYX"), ",") {
		k, v, ok := strings.Cut(w, "=")
		m[k] = 1
		if ok {
			m[k], _ = strconv.Atoi(v)
		}
	}
	return m
}()

func On(k string) bool { return set[k] != 0 }

func Int(k string, d int) int {
	if v, ok := set[k]; ok {
		return v
	}
	return d
}
