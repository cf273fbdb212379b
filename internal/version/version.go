// Package version says which build of Forkyard this is.
package version

import (
	"runtime/debug"
	"sync"
)

// Release is the newest entry of CHANGELOG.md, and the version of the Python package too.
const Release = "0.4.0"

// String returns Release and the commit that it was built from, such as 0.1.0+1a2b3c4d5e6f, or Release alone if that is unknown.
var String = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return Release
	}
	var commit, modified string
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = "+" + setting.Value[:min(12, len(setting.Value))]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			modified = ".modified"
		}
	}
	return Release + commit + modified
})
