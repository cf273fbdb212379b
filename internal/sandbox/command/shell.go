package command

import (
	"fmt"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

// A shell is no process. It is a script that puts back the state with which the last one ended, in a file that captures keep.
// So each of its commands is an ordinary one, with a key, a deadline and a place in the log. See journal/trainer-sdk.md.

// bashOwn matches the variables that bash sets by itself.
const bashOwn = `BASH|BASHOPTS|BASHPID|BASH_[A-D]*|BASH_EX*|BASH_[F-Z]*|COMP_WORDBREAKS|DIRSTACK|EPOCHREALTIME|EPOCHSECONDS|EUID|FUNCNAME|GROUPS|` +
	`HISTCMD|LINENO|PIPESTATUS|PPID|RANDOM|SECONDS|SHELLOPTS|SHLVL|SRANDOM|UID|PWD|_|__forkyard_*`

// bashNames expands to the names of all variables, with no subshell.
var bashNames = func() (all string) {
	for _, first := range "_ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz" {
		all += fmt.Sprintf(` "${!%c@}"`, first)
	}
	return all
}()

// These define __forkyard_state, which prints the state. Each is one line, so that the script's keep their numbers.
var (
	bashState = `shopt -s expand_aliases; __forkyard_given=(` + bashNames + `); __forkyard_state() { ` +
		`local __forkyard_name __forkyard_all=(); ` +
		`printf 'builtin cd -- %q\n' "$PWD"; ` +
		`for __forkyard_name in "${__forkyard_given[@]}"; do [[ -v $__forkyard_name ]] || echo "unset -v $__forkyard_name"; done; ` +
		`for __forkyard_name in` + bashNames + `; do case $__forkyard_name in ` + bashOwn + `) ;; *) __forkyard_all+=("$__forkyard_name");; esac; done; ` +
		`declare -p "${__forkyard_all[@]}"; shopt -ps; declare -f; alias -p; umask -p; shopt -pos; }`
	posixState = `__forkyard_state() { set | sed "/^\(PPID\|OPTIND\|LINENO\|RANDOM\|_\|__forkyard_[a-z]*\)='[^']*'\$/d"; export -p; alias | sed 's/^[^ =]*=/alias &/'; ` +
		`echo '__forkyard_old=${OLDPWD-}; cd "$PWD"; OLDPWD=$__forkyard_old'; printf 'umask '; umask; }`
)

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// inShell returns a script that runs another in the named shell of a user. If that is killed, or ends by exec, the state stays as it was.
func inShell(name string, uid uint32, script string) string {
	file := fmt.Sprintf("%s/.shell-%d-%x", devices.MemoryDir, uid, hashKey(name))
	oneLine := strings.ReplaceAll(quote(script), "\n", `'"$__forkyard_nl"'`)
	return fmt.Sprintf(`__forkyard_nl=${IFS#??}; if [ -n "${BASH_VERSION-}" ]; then eval %[1]s; else eval %[2]s; fi; `+
		`__forkyard_save() { [ -n "${__forkyard_saved-}" ] || __forkyard_state >|%[3]s || :; __forkyard_saved=1; }; `+
		`trap '{ __forkyard_save; } 2>/dev/null' EXIT; `+
		`{ [ ! -f %[3]s ] || command . %[3]s; } 2>/dev/null; `+
		// The script may set a trap of its own.
		`eval %[4]s; { __forkyard_code=$?; __forkyard_save; exit "$__forkyard_code"; } 2>/dev/null`,
		quote(bashState), quote(posixState), file, oneLine)
}
