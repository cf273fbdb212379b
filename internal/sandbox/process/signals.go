package process

import (
	"bytes"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const (
	lastSignal = 64
	actionSize = 32
	sigsetSize = 8
)

var defaultAction = make([]byte, actionSize)

func signalBit[T ~int | ~uint32](signal T) uint64 { return 1 << ((uint64(signal) - 1) % 64) }

func signalOf(info []byte) uint32 { return le.Uint32(info) }

func askActions(q *question, out *state.Process) {
	for signal := uint32(1); signal <= lastSignal; signal++ {
		action := q.Out(actionSize)
		q.Call(unix.SYS_RT_SIGACTION, signal, nil, action, sigsetSize)
		q.then(func() error {
			if !bytes.Equal(action.Bytes(), defaultAction) {
				out.Actions = append(out.Actions, &state.Action{Signal: signal, Sigaction: action.Bytes()})
			}
			return nil
		})
	}
}

// setActions also clears those that the process inherited from init.
func setActions(b *tracee.Batch, in *state.Process, init tracee.Fields) {
	inherited := init.Uint("SigIgn", 16) | init.Uint("SigCgt", 16)
	for signal := 1; signal <= lastSignal; signal++ {
		if inherited&signalBit(signal) != 0 {
			b.Call(unix.SYS_RT_SIGACTION, signal, defaultAction, nil, sigsetSize)
		}
	}
	for _, action := range in.Actions {
		b.Call(unix.SYS_RT_SIGACTION, action.Signal, action.Sigaction, nil, sigsetSize).Label("signal action")
	}
}

// pendingSignals returns the signals that wait for a thread or, if shared, for its process.
func pendingSignals(t *thread, shared bool) ([][]byte, error) {
	infos, err := t.Pending(shared)
	missing := t.status.Uint("ShdPnd", 16)
	if !shared {
		missing = t.status.Uint("SigPnd", 16)
	}
	if missing&signalBit(unix.SIGKILL) != 0 {
		return nil, tracee.ErrGone
	}
	for _, info := range infos {
		missing &^= signalBit(signalOf(info))
	}
	// These have no siginfo: the kernel had no room for it, or our calls set the signal aside.
	for signal := uint32(1); signal <= lastSignal; signal++ {
		if missing&signalBit(signal) != 0 {
			infos = append(infos, append(le.AppendUint32(nil, signal), make([]byte, tracee.SiginfoSize-4)...))
		}
	}
	return infos, err
}

func signalSet(lists ...[][]byte) (set uint64) {
	for _, list := range lists {
		for _, info := range list {
			set |= signalBit(signalOf(info))
		}
	}
	return set
}

// dropSignal discards a signal that rebuilding the tree has caused.
func dropSignal(b *tracee.Batch, signal unix.Signal) {
	b.Call(unix.SYS_RT_SIGTIMEDWAIT, b.Words(signalBit(signal)), nil, b.Words(0, 0), sigsetSize).MayFail()
}
