package api

import "strings"

const renamed = " no longer names the image that was meant"

// Renamed is the failure of a call whose only_if is not met.
func Renamed(name string) error { return Errorf(AlreadyExists, "%s%s", name, renamed) }

// IsRenamed reports whether err is from Renamed.
func IsRenamed(err error) bool {
	return KindOf(err) == AlreadyExists && strings.HasSuffix(FailureOf(err).Message, renamed)
}
