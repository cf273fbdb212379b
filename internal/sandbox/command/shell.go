package command

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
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
		`local __forkyard_name __forkyard_all=(); unset -f __forkyard_state __forkyard_save; ` +
		`printf 'builtin cd -- %q\n' "$PWD"; echo shopt -s extglob; declare -f; shopt -p extglob; ` +
		`for __forkyard_name in "${__forkyard_given[@]}"; do [[ -v $__forkyard_name ]] || echo "unset -v $__forkyard_name"; done; ` +
		`for __forkyard_name in` + bashNames + `; do case $__forkyard_name in ` + bashOwn + `) ;; *) __forkyard_all+=("$__forkyard_name");; esac; done; ` +
		`declare -p "${__forkyard_all[@]}"; shopt -ps; alias -p; umask -p; shopt -pos; }`
	posixState = `__forkyard_state() { set | sed "/^\(PPID\|OPTIND\|LINENO\|RANDOM\|_\|__forkyard_[a-z]*\)='[^']*'\$/d"; export -p; alias | sed 's/^[^ =]*=/alias &/'; ` +
		`echo '__forkyard_old=${OLDPWD-}; cd "$PWD"; OLDPWD=$__forkyard_old'; printf 'umask '; umask; }`
)

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

var variableName = regexp.MustCompile(`^[A-Za-z_]\w*$`)

// followSpec keeps a saved state from undoing a fork's change to a variable of the sandbox that the shell has left alone.
// note goes before the state is loaded. check defines a variable, with the lines that end a state.
func followSpec(spec, own map[string]string) (note, check string) {
	check = "__forkyard_rest=; "
	for _, name := range slices.Sorted(maps.Keys(spec)) {
		if _, isOwn := own[name]; !isOwn && variableName.MatchString(name) {
			note += fmt.Sprintf(`__forkyard_0%[1]s=${%[1]s-}; `, name)
			check += fmt.Sprintf(`[ "${%[1]s+=}${%[1]s-}" != "=$__forkyard_0%[1]s" ] || `+
				`__forkyard_rest="$__forkyard_rest"'command export %[1]s="${__forkyard_0%[1]s-$%[1]s}" || :;'; unset __forkyard_0%[1]s; `, name)
		}
	}
	return note, check
}

// inShell returns a script that runs the request's in its shell. If that is killed, or its state cannot be saved, the last one stays:
// there are two files, and a third of one byte that says which is whole.
func inShell(req *api.ExecRequest, uid uint32, specEnv map[string]string) string {
	file := fmt.Sprintf("%s/.shell-%d-%x", devices.MemoryDir, uid, hashKey(req.Shell))
	oneLine := strings.ReplaceAll(quote(req.Script), "\n", `'"$__forkyard_nl"'`)
	note, check := followSpec(specEnv, req.Env)
	return fmt.Sprintf(`__forkyard_nl=${IFS#??}; if [ -n "${BASH_VERSION-}" ]; then eval %[1]s; else eval %[2]s; fi; %[5]s`+
		`__forkyard_save() { __forkyard_saved=1; trap '' XFSZ; %[6]s`+
		`{ __forkyard_state; echo "$__forkyard_rest"; } >|"%[3]s-$((!__forkyard_at))" && printf "$((!__forkyard_at))" 1<>%[3]s || :; }; `+
		`__forkyard_at=0; trap '{ [ -n "${__forkyard_saved-}" ] || __forkyard_save; } 2>/dev/null' EXIT; `+
		`{ [ ! -s %[3]s ] || { read __forkyard_at <%[3]s; command . %[3]s-$__forkyard_at; }; } 2>/dev/null; `+
		// The script may set a trap of its own.
		`eval %[4]s; { __forkyard_code=$?; __forkyard_save; exit "$__forkyard_code"; } 2>/dev/null`,
		quote(bashState), quote(posixState), file, oneLine, note, check)
}
