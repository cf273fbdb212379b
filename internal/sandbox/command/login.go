package command

import (
	"fmt"
	"slices"
)

// profilePaths are what /etc/profile puts in place of PATH: Debian's and Alpine's for root, and Debian's for others.
var profilePaths = []string{defaultPath, "/usr/local/bin:/usr/bin:/bin:/usr/local/games:/usr/games"}

// keepingPath has `bash -l -c SCRIPT` go on as if /etc/profile had left PATH alone. What other profiles add keeps its place.
func keepingPath(argv []string, wanted string) []string {
	if len(argv) != 4 || !slices.Equal(argv[:3], []string{"/bin/bash", "-l", "-c"}) || wanted == defaultPath {
		return argv
	}
	quoted := quote(wanted)
	prefix := fmt.Sprintf("case $PATH in *%s*) ;; ", quoted)
	for _, usual := range profilePaths {
		prefix += fmt.Sprintf("*%[1]s*) PATH=${PATH%%%%%[1]s*}%[2]s${PATH#*%[1]s};; ", usual, quoted)
	}
	return append(slices.Clone(argv[:3]), prefix+"esac; "+argv[3]) // on one line, so that the script's keep their numbers
}
