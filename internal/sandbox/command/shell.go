package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

// A shell is no process. It is a script that puts back the state with which the last one ended, in a file that captures keep.
// So each of its commands is an ordinary one, with a key, a deadline and a place in the log. See journal/trainer-sdk.md.

// bashOwn matches the variables that bash sets by itself.
const bashOwn = `BASH|BASHOPTS|BASHPID|BASH_ALIASES|BASH_ARG[CV]|BASH_ARGV0|BASH_CMDS|BASH_COMMAND|BASH_EXECUTION_STRING|BASH_LINENO|` +
	`BASH_MONOSECONDS|BASH_REMATCH|BASH_SOURCE|BASH_SUBSHELL|BASH_TRAPSIG|BASH_VERSINFO|BASH_VERSION|COMP_WORDBREAKS|DIRSTACK|EPOCHREALTIME|` +
	`EPOCHSECONDS|EUID|FUNCNAME|GROUPS|HISTCMD|LINENO|PIPESTATUS|PPID|RANDOM|SECONDS|SHELLOPTS|SHLVL|SRANDOM|UID|PWD|_|__forkyard_*`

// A shell that cannot go on as it was exits with refusalCode, after a line that begins with refusal.
const (
	refusal     = "the shell cannot go on as it was: "
	refusalCode = 125
)

// shellFailure makes that an error, so that it is not taken for the script's result.
func (c *command) shellFailure() *api.Failure {
	_, why, refused := strings.Cut(string(c.Stderr.tail(failedLogTail)), refusal)
	if !refused || c.Exit.Code != refusalCode || !strings.HasPrefix(c.Info.Tag, shellTagPrefix) {
		return nil
	}
	return &api.Failure{Kind: api.Invalid, Message: refusal + strings.ToValidUTF8(strings.TrimSpace(why), "")}
}

// bashNames expands to the names of all variables, with no subshell.
var bashNames = func() (all string) {
	for _, first := range "_ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz" {
		all += fmt.Sprintf(` "${!%c@}"`, first)
	}
	return all
}()

// The parts of bash's __forkyard_state. They start no process unless a function has a here-document, and use $1 in place of a pipe.
var (
	// bashNames leaves out the variables that have only attributes.
	bashListVariables = `command declare -p >|"$1"; while command read -r __forkyard_name; do __forkyard_name=${__forkyard_name#declare -* }; ` +
		`[[ $__forkyard_name == *[!A-Za-z0-9_]* ]] || __forkyard_bare+=("$__forkyard_name"); done <"$1"; ` +
		`for __forkyard_name in` + bashNames + ` "${__forkyard_bare[@]}"; do ` +
		`case $__forkyard_name in ` + bashOwn + `) ;; *) __forkyard_all+=("$__forkyard_name");; esac; done; `
	bashVariables = `for __forkyard_name in OLDPWD "${__forkyard_given[@]}"; do ` +
		`case $__forkyard_name in ` + bashOwn + `) ;; *) command echo "command unset -v $__forkyard_name";; esac; done; ` +
		`command declare -p "${__forkyard_all[@]}"; `
	bashDirectories = `command printf 'builtin cd -- %q\n' "$PWD"; for ((__forkyard_i = ${#DIRSTACK[@]} - 1; __forkyard_i > 0; __forkyard_i--)); do ` +
		`command printf 'builtin pushd -n -- %q >/dev/null\n' "${DIRSTACK[__forkyard_i]}"; done; `
	// bash 5.2 prints some here-documents in the wrong place. Such a function reads back as another, and gives way to one that says so.
	bashFunctions = `command declare -f >|"$1"; command read -rd '' __forkyard_text <"$1"; [[ $__forkyard_text != *'<<'* ]] || { ` +
		`command declare -F >|"$1"; command mapfile -t __forkyard_bare <"$1"; for __forkyard_name in "${__forkyard_bare[@]##* }"; do ` +
		`command declare -f -- "$__forkyard_name" >|"$1"; command read -rd '' __forkyard_text <"$1"; ` +
		`[[ $__forkyard_text != *[!\<]'<<'[!\<]* ]] || ( command shopt -s extglob; command shopt -u expand_aliases; ` +
		`command eval "__forkyard_copy ${__forkyard_text#*"$__forkyard_name"}" && __forkyard_copy=$(command declare -f __forkyard_copy) && ` +
		`__forkyard_text=${__forkyard_text#*"$__forkyard_name"} __forkyard_copy=${__forkyard_copy#__forkyard_copy} && ` +
		`[[ $__forkyard_text == "$__forkyard_copy" || ${__forkyard_text//[[:space:];]} == "${__forkyard_copy//[[:space:];]}" ]] ) || ` +
		`command eval "function $__forkyard_name { command echo '` + refusal +
		`bash cannot save the here-document of '\"\$FUNCNAME\"'; define it in the script that calls it' >&2; exit ` + strconv.Itoa(refusalCode) + `; }"; ` +
		`done; }; command echo shopt -s extglob; command declare -f; `
	bashOptions = `command echo "command shopt -u extglob ${__forkyard_shopts//:/ }; command shopt -s ${__forkyard_on//:/ } >/dev/null"; ` +
		`command alias -p; command umask -p; command echo "command shopt -uo ${__forkyard_options//:/ }"; command shopt -pos; `
)

// These define __forkyard_state, which prints the state, and __forkyard_enter, which may set __forkyard_lost to a directory that it cannot enter.
// Each is one line, so that the script's keep their numbers.
var (
	bashState = `shopt -s expand_aliases; __forkyard_set=declare __forkyard_shopts=$BASHOPTS __forkyard_options=$SHELLOPTS __forkyard_given=(` + bashNames + `); ` +
		`__forkyard_enter() { read -r __forkyard_lost <"$1"; ! eval "$__forkyard_lost" || __forkyard_lost=; __forkyard_lost=${__forkyard_lost#*-- }; }; ` +
		`__forkyard_state() { local __forkyard_on=$BASHOPTS __forkyard_all=(__forkyard_none) __forkyard_bare=(_); ` +
		`command unset -f __forkyard_state __forkyard_save __forkyard_enter; command shopt -u nocasematch; ` +
		bashListVariables + bashDirectories + bashCommand + bashFunctions + bashVariables + bashOptions + `}`
	posixState = `__forkyard_set=export; __forkyard_enter() { :; }; ` +
		`__forkyard_state() { set | sed "/^\(PPID\|OPTIND\|LINENO\|RANDOM\|_\|__forkyard_[a-z]*\)='[^']*'\$/d"; export -p; alias | sed 's/^[^ =]*=/alias &/'; ` +
		`echo '__forkyard_old=${OLDPWD-}; cd "$PWD"; OLDPWD=$__forkyard_old'; printf 'umask '; umask; }`
)

// Our own lines rely on the builtin command. So a function of that name is kept as text, and is defined only during the script.
const (
	setCommandAside = `[ -z "${BASH_VERSION-}" ] || { trap - DEBUG RETURN; ` +
		`! builtin declare -F command >/dev/null || __forkyard_command=$(builtin declare -f command); }; unset -f command; `
	bashCommand    = `command printf '__forkyard_command=%q\n' "${__forkyard_command-}"; `
	putCommandBack = `{ command eval "${__forkyard_command-}" || :; unset __forkyard_command; } 2>/dev/null; `
)

// Only the resource limits that differ from those of a new command are saved, so that a fork's own limits reach the shell.
// The options of ulimit are in the order of /proc/self/limits. The soft limit is set twice, as either limit may stand in the other's way.
const (
	noteLimits = `__forkyard_limits=; { while IFS= read -r __forkyard_line; do __forkyard_limits="$__forkyard_limits|$__forkyard_line"; done ` +
		`</proc/self/limits; } 2>/dev/null; `
	saveLimits = `for __forkyard_flag in - t f d s c m u n l v x i q e r R; do command read -r __forkyard_line || break; ` +
		`case $__forkyard_limits in *"|$__forkyard_line"*) continue;; esac; for __forkyard_kind in S H S; do ` +
		`command printf '! command ulimit -%s%s ' "$__forkyard_kind" "$__forkyard_flag"; ` +
		`command ulimit "-$__forkyard_kind$__forkyard_flag" || command echo; done; done </proc/self/limits; `
)

// Under `set -k` any word like A=B is an assignment, in our lines too. So that option is off while they run, and is restored last.
// That line also succeeds, as the last must under `set -e`.
const (
	setKeywordAside = `__forkyard_keyword=:; case $- in *k*) command set +k; __forkyard_keyword='command set -k';; esac; `
	putKeywordBack  = `command echo "$__forkyard_keyword"; `
)

// followRename finds the new name of a directory that has been moved while the script was in it.
const followRename = `[ . -ef "${PWD-}" ] || { __forkyard_was=${PWD-} __forkyard_old=${OLDPWD-}; command cd -P /proc/self/cwd; ` +
	`case ${PWD:-/proc/} in /proc/*) PWD=$__forkyard_was;; esac; OLDPWD=$__forkyard_old; unset __forkyard_was __forkyard_old; }; `

var leavesAtOnce = regexp.MustCompile(`^\s*cd[ \t]+(/[\w./-]*)[ \t]*($|[;\n]|&&)`)

// checkDirectory refuses one script if the shell's directory is gone, unless that begins by going to another.
func checkDirectory(script string) string {
	excuse := ""
	if match := leavesAtOnce.FindStringSubmatch(script); match != nil {
		excuse = "command cd " + match[1] + " || "
	}
	return `{ [ . -ef "$PWD" ] || { __forkyard_lost=$PWD; command cd .; }; [ -z "${__forkyard_lost-}" ] || ` + excuse + `! :; } 2>/dev/null || ` +
		`{ command printf '` + refusal + `its directory, %.300s, is gone or closed to it. The script was not run, and the next starts in %.300s\n' ` +
		`"$__forkyard_lost" "$PWD" >&2; exit ` + strconv.Itoa(refusalCode) + `; }; `
}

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
				`__forkyard_rest="$__forkyard_rest"'command "${__forkyard_set-export}" %[1]s="${__forkyard_0%[1]s-$%[1]s}" || :;'; unset __forkyard_0%[1]s; `, name)
		}
	}
	return note, check
}

// shellFiles returns a shell's. Two take turns to hold its state, the first has one byte that says which is whole,
// and the last has the process id of the latest script to begin.
func shellFiles(name string, uid uint32) []string {
	file := fmt.Sprintf("%s/.shell-%d-%x", devices.MemoryDir, uid, hashKey(name))
	return []string{file, file + "-0", file + "-1", file + "-scratch", file + "-latest"}
}

// inShell returns a script that runs the request's in its shell. If that is killed, or its state cannot be saved, the last one stays.
func inShell(req *api.ExecRequest, uid uint32, specEnv map[string]string) string {
	const unsaved = ` 2>/dev/null || command echo "forkyard: the shell has not kept what this script changed, as it has no room, or another has begun since" >&2`
	oneLine := strings.ReplaceAll(quote(req.Script), "\n", `'"$__forkyard_nl"'`)
	note, check := followSpec(specEnv, req.Env)
	return fmt.Sprintf(`__forkyard_nl=${IFS#??}; if [ -n "${BASH_VERSION-}" ]; then eval %[1]s; else eval %[2]s; fi; %[5]s%[8]s`+
		`__forkyard_save() { __forkyard_saved=1; `+setCommandAside+setKeywordAside+
		`trap '' XFSZ; unset __forkyard_lost; %[6]s`+followRename+
		`command read __forkyard_latest <%[3]s-latest; [ "$__forkyard_latest" = "$$" ] && `+
		`{ __forkyard_state %[3]s-scratch; command echo "$__forkyard_rest"; %[9]s} >|"%[3]s-$((!__forkyard_at))" && `+
		`command printf "$((!__forkyard_at))" 1<>%[3]s; }; `+
		`__forkyard_at=0; trap '{ [ -n "${__forkyard_saved-}" ] || __forkyard_save; }`+unsaved+`' EXIT; `+
		`{ echo $$ 1<>%[3]s-latest; [ ! -s %[3]s ] || `+
		`{ read __forkyard_at <%[3]s; __forkyard_enter %[3]s-$__forkyard_at; command . %[3]s-$__forkyard_at; }; } 2>/dev/null; %[7]s`+putCommandBack+
		// The script may set a trap of its own.
		`eval %[4]s; { __forkyard_code=$?; __forkyard_save; }`+unsaved+`; { exit "$__forkyard_code"; } 2>/dev/null`,
		quote(bashState), quote(posixState), shellFiles(req.Shell, uid)[0], oneLine, note, check, checkDirectory(req.Script), noteLimits, saveLimits+putKeywordBack)
}

const shellTagPrefix = "forkyard.shell-"

// shellTag is that of a shell's scripts, by which they are known after a pause too.
func shellTag(name string, uid uint32) string {
	return fmt.Sprintf("%s%d-%x", shellTagPrefix, uid, hashKey(name))
}

// holdsShell is false for a script whose caller has left, or has not come back. That saves nothing once another has begun.
func (c *command) holdsShell(tag string) bool {
	return c.mayHoldShell(tag) && (len(c.readers) > 0 || time.Now().Before(c.awaited))
}

func (c *command) mayHoldShell(tag string) bool {
	return c.Info.Tag == tag && c.running() && (len(c.readers) > 0 || !c.left && !c.awaited.IsZero())
}

// awaitShell has a shell's scripts take turns. done must follow the start.
func (t *Table) awaitShell(ctx context.Context, id string, req *api.ExecRequest) (done func(), err error) {
	if req.Shell == "" {
		return func() {}, nil
	}
	in, err := t.Containers.placeOf(req.Target)
	if err != nil {
		return nil, err
	}
	var tag string
	if err := t.Sandbox.Inside(ctx, func(*Run) error {
		user, _ := t.Sandbox.LookUpUser(int(in.index), cmp.Or(req.User, in.user)) // the start meets any failure again
		tag = in.shellTag(req.Shell, user.UID)
		return nil
	}); err != nil {
		return nil, err
	}
	hash := hashKey(tag)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list { // an outage of any length may only just have ended
		if c.mayHoldShell(tag) && c.Followed {
			c.awaited = time.Now().Add(callerGrace)
		}
	}
	for t.claimed[hash] || slices.ContainsFunc(t.list, func(c *command) bool { return c.holdsShell(tag) && c.Info.Command != id }) {
		brief, cancel := context.WithTimeout(ctx, time.Second) // nothing tells of a caller that does not come back
		err := t.awaitProgramLocked(brief)
		if cancel(); err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			return nil, err
		}
	}
	for _, c := range t.list {
		if c.mayHoldShell(tag) && c.Info.Command != id {
			c.awaited = time.Time{}
		}
	}
	t.claimed[hash] = true
	return sync.OnceFunc(func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.claimed, hash)
		t.notifyLocked()
	}), nil
}
