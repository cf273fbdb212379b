package fds

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A terminal's queues cannot be peeked at, so capture empties them and fills them again, as restore does.

const (
	// lineBuffer is what the line discipline holds. More input waits before it, not yet echoed or edited.
	lineBuffer = 4095

	// Offsets in struct termios2.
	inputFlags, outputFlags, localFlags, controlChars = 0, 4, 12, 17

	endOfFile, stopOutput, literalNext = 4, 19, 22 // ^D, ^S and ^V
)

func (t *Terminal) has(flags int, flag uint32) bool { return le.Uint32(t.Termios[flags:])&flag != 0 }

// canonical reports whether the line discipline edits lines. Under EXTPROC the master's side does.
func (t *Terminal) canonical() bool {
	return t.has(localFlags, unix.ICANON) && !t.has(localFlags, unix.EXTPROC)
}

// key is zero for a meaning that no key has.
func (t *Terminal) key(meaning int) byte {
	if (meaning == unix.VEOL2 || meaning == unix.VLNEXT) && !t.has(localFlags, unix.IEXTEN) {
		return 0
	}
	return t.Termios[controlChars+meaning]
}

// capacity is how much the line discipline takes in before the rest must wait.
func (t *Terminal) capacity() int {
	if t.has(inputFlags, unix.PARMRK) {
		return lineBuffer - 2
	}
	return lineBuffer
}

// fills reports whether so many bytes leave no room. They may have come before PARMRK did.
func (t *Terminal) fills(size int) bool { return t.capacity() <= size && size <= lineBuffer }

// ownEnd returns the VEOL or VEOL2 that stays at the end of its line, unless quiet needs that key.
func (t *Terminal) ownEnd(meaning int) byte {
	if key := t.key(meaning); key != endOfFile && key != literalNext {
		return key
	}
	return 0
}

// needsEnd reports whether a line was ended by VEOF, which leaves no byte in it but takes one of the queue.
func (t *Terminal) needsEnd(line []byte) bool {
	return !endsIn(line, '\n', t.ownEnd(unix.VEOL), t.ownEnd(unix.VEOL2))
}

func endsIn(piece []byte, keys ...byte) bool {
	return len(piece) > 0 && piece[len(piece)-1] != 0 && slices.Contains(keys, piece[len(piece)-1])
}

// lineEnds returns the keys that end a line when they are typed, newline aside, and VEOF last.
func (t *Terminal) lineEnds() (keys []byte) {
	var enter byte
	if t.has(inputFlags, unix.ICRNL) && !t.has(inputFlags, unix.IGNCR) {
		enter = '\r'
	}
	for _, key := range []byte{enter, t.key(unix.VEOL), t.key(unix.VEOL2), t.key(unix.VEOF)} {
		if key != 0 && key != '\n' && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// setMode makes the terminal pass bytes as they are, but for what the flags and the special keys ask.
func (t *Terminal) setMode(slave int, input, local uint32, keys map[int]byte) error {
	mode := slices.Clone(t.Termios)
	le.PutUint32(mode[inputFlags:], input)
	le.PutUint32(mode[outputFlags:], 0)
	le.PutUint32(mode[localFlags:], local)
	chars := mode[controlChars:][:19]
	clear(chars)
	chars[unix.VMIN] = 1
	for meaning, key := range keys {
		chars[meaning] = key
	}
	return ioctl(slave, unix.TCSETS2, mode)
}

// quiet sets a mode in which nothing is special, or only the ends of lines, ^D and ^V if it is canonical. Without IXON it undoes a ^S.
func (t *Terminal) quiet(slave int, input uint32, canonical bool) error {
	if !canonical {
		return t.setMode(slave, input, 0, nil)
	}
	return t.setMode(slave, input, unix.ICANON|unix.IEXTEN, map[int]byte{
		unix.VEOF: endOfFile, unix.VLNEXT: literalNext, unix.VEOL: t.ownEnd(unix.VEOL), unix.VEOL2: t.ownEnd(unix.VEOL2),
	})
}

func (t *Terminal) saveQueues(master, slave int) error {
	if t.PacketMode && ready(master)&unix.POLLPRI != 0 {
		return notNow("a terminal in packet mode whose status has not been read")
	}
	if edited, _ := ioctlInt(slave, unix.TIOCINQ); edited > 0 && t.canonical() && len(t.lineEnds()) > len(endMeanings) {
		return notNow("a terminal with unread lines, and with different keys for VEOL and VEOL2")
	}
	return nonblocking(master, func() error {
		return nonblocking(slave, func() (err error) {
			if t.PacketMode {
				if err := ioctl(master, unix.TIOCPKT, ints(0)); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, ioctl(master, unix.TIOCPKT, ints(1))) }()
			}
			// Whatever was taken out goes back, even after a failure.
			return errors.Join(t.drainQueues(master, slave), t.fillQueues(master, slave))
		})
	})
}

// drainQueues leaves the terminal empty and running. An empty queue that takes nothing has been stopped.
func (t *Terminal) drainQueues(master, slave int) (err error) {
	if t.Output = slices.Concat(drain(master)...); isStopped(slave) {
		t.Flow = Terminal_STOPPED
	} else {
		_, _ = unix.Write(slave, nil) // lets out an echo that had no room, while the mode is the program's
	}
	if t.canonical() {
		if err := t.drainLines(slave); err != nil {
			return err
		}
	}
	if err := t.quiet(slave, 0, false); err != nil {
		return err
	}
	t.Input = append(t.Input, slices.Concat(drain(slave)...)...)
	if t.MasterSuspended = isStopped(master); t.MasterSuspended {
		err = setFlow(master, unix.TCOON)
	}
	if t.Flow == Terminal_RUNNING {
		t.Output = append(t.Output, slices.Concat(drain(master)...)...)
		return err
	}
	if isStopped(slave) {
		t.Flow, err = Terminal_SUSPENDED, errors.Join(err, setFlow(slave, unix.TCOON))
	}
	_, failed := unix.Write(slave, nil) // lets out the echo
	t.Echo = slices.Concat(drain(master)...)
	return errors.Join(err, failed)
}

// endMeanings are all the ways to have a key end a line. The last drops its key.
var endMeanings = []int{unix.VEOL, unix.VEOL2, unix.VEOF}

// drainLines leaves what follows the last line in Input. Reading lets in the input that was waiting, which must stay as it
// was typed. So no key is obeyed, but those that would end a line still do: the kernel drops what one has beyond lineBuffer.
func (t *Terminal) drainLines(slave int) error {
	edited, err := ioctlInt(slave, unix.TIOCINQ)
	if err != nil {
		return err
	}
	ends, keys := t.lineEnds(), map[int]byte{}
	for i, key := range ends[:min(len(ends), len(endMeanings))] {
		keys[endMeanings[i]] = key
	}
	if err := t.setMode(slave, 0, unix.ICANON|unix.IEXTEN, keys); err != nil {
		return err
	}
	var pieces [][]byte
	room := t.capacity()
	if t.fills(edited) && keys[unix.VEOF] == 0 {
		// Turning canonical makes one line of a full queue, as when a shell runs a command. Its last byte keeps the
		// kernel from cutting what follows, which that shell will read raw.
		first := make([]byte, edited-1)
		n, _ := unix.Read(slave, first) // it is there
		if n == len(first) {
			err := t.quiet(slave, 0, false)
			all := slices.Concat(first, slices.Concat(drain(slave)...))
			end := min(edited, len(all))
			t.Lines, t.Input = [][]byte{all[:end]}, bytes.TrimPrefix(all[end:], []byte{0}) // the mark of a VEOF that ended it
			return err
		} else if n >= 0 {
			pieces = [][]byte{first[:n]}
		}
	}
	for _, piece := range append(pieces, drain(slave)...) {
		if edited -= len(piece); edited < 0 || t.Input != nil {
			wasQueued := t.Input == nil && len(piece) == room // so its last key was a literal one
			if key := keys[unix.VEOF]; key != 0 && (wasQueued || !endsIn(piece, '\n', keys[unix.VEOL], keys[unix.VEOL2])) {
				piece = append(piece, key)
			}
			if t.Input != nil || len(piece) > room {
				t.Input = append(t.Input, piece...)
				continue
			}
			piece = t.asLine(piece) // it had room, and the kernel was late to take it in
		}
		if t.Lines, room = append(t.Lines, piece), room-len(piece); t.needsEnd(piece) {
			room--
		}
	}
	return t.findQuoting(slave)
}

// asLine does to the end of a piece what the line discipline would have.
func (t *Terminal) asLine(piece []byte) []byte {
	switch last := len(piece) - 1; {
	case endsIn(piece, '\r') && t.has(inputFlags, unix.ICRNL):
		return append(piece[:last], '\n')
	case endsIn(piece, t.key(unix.VEOF)):
		return piece[:last]
	}
	return piece
}

// findQuoting types an end of file, which ends the last line unless a ^V waits for a key.
func (t *Terminal) findQuoting(slave int) error {
	if err := errors.Join(t.quiet(slave, 0, true), press(slave, endOfFile)); err != nil {
		return err
	}
	rest := drain(slave)
	if t.Quoting = rest == nil; t.Quoting {
		if err := press(slave, endOfFile); err != nil {
			return err
		}
		rest = [][]byte{bytes.TrimSuffix(slices.Concat(drain(slave)...), []byte{endOfFile})}
	}
	t.Input = append(t.Input, slices.Concat(rest...)...)
	return nil
}

func isStopped(fd int) bool { return ready(fd)&unix.POLLOUT == 0 }

func setFlow(fd, action int) error { return unix.IoctlSetInt(fd, unix.TCXONC, action) }

// press types keys. A write to the master is processed later, perhaps after the mode has changed. TIOCSTI is processed at once.
func press(slave int, keys ...byte) error {
	for _, key := range keys {
		if err := ioctl(slave, unix.TIOCSTI, []byte{key}); err != nil {
			return err
		}
	}
	return nil
}

// stop stops the output again, and has the terminal hold back its echo. There must be no input yet.
func (t *Terminal) stop(slave int) (err error) {
	switch t.Flow {
	case Terminal_RUNNING:
		return nil
	case Terminal_STOPPED:
		err = errors.Join(t.setMode(slave, unix.IXON, 0, map[int]byte{unix.VSTOP: stopOutput}), press(slave, stopOutput))
	default:
		err = setFlow(slave, unix.TCOOFF)
	}
	err = errors.Join(err, t.setMode(slave, unix.IXON, unix.ECHO, nil), press(slave, t.Echo...))
	drain(slave)
	return err
}

// needsFilling reports whether setting a new terminal's mode is not enough.
func (t *Terminal) needsFilling() bool {
	return len(t.Lines)+len(t.Input)+len(t.Output) > 0 || t.Flow != Terminal_RUNNING || t.MasterSuspended || t.Quoting
}

// drain reads until it would have to wait. An empty piece is an end of file that was typed.
func drain(fd int) (pieces [][]byte) {
	buf := make([]byte, lineBuffer+1)
	for ready(fd)&unix.POLLIN != 0 {
		n, err := unix.Read(fd, buf)
		if err == unix.EINTR {
			continue
		} else if err != nil {
			break
		}
		pieces = append(pieces, slices.Clone(buf[:n]))
	}
	return pieces
}

// fillQueues leaves the terminal in its proper mode. Neither descriptor may block.
func (t *Terminal) fillQueues(master, slave int) error {
	if !t.needsFilling() {
		return ioctl(slave, unix.TCSETS2, t.Termios)
	}
	// A line that fills the queue is typed raw, and ended by the change of mode.
	edits := t.canonical() && (len(t.Lines) == 0 || !t.fills(len(t.Lines[0])))
	typed := len(t.Input) + len(slices.Concat(t.Lines...))
	err := errors.Join(t.quiet(slave, 0, false), stockSpares(slave, master, len(t.Output)), stockSpares(master, slave, typed),
		fillOutput(master, slave, t.Output), t.stop(slave), t.quiet(slave, unix.IXON, edits))

	var overflow []byte
	room := t.capacity()
	if t.canonical() && !edits {
		room = len(t.Lines[0])
	}
	for i, piece := range append(slices.Clone(t.Lines), t.Input) {
		isLine := i < len(t.Lines) && t.canonical() && (edits || i > 0)
		if isLine && t.needsEnd(piece) {
			end := byte(endOfFile)
			if len(piece) >= room { // it is typed in the program's mode
				end = cmp.Or(t.key(unix.VEOF), end)
			}
			piece = append(slices.Clone(piece), end)
		}
		for j, key := range piece {
			if room == 0 && edits && t.has(inputFlags, unix.PARMRK) && key == 0xff && (j-len(bytes.TrimRight(piece[:j], "\xff")))%2 == 1 {
				room++ // PARMRK doubles that byte, and this is its second half
			}
			switch room--; {
			case room < 0 || err != nil:
				overflow = append(overflow, key)
			case !edits || isLine && j == len(piece)-1:
				err = press(slave, key)
			default:
				err = press(slave, literalNext, key)
			}
		}
	}
	if t.Quoting && (overflow != nil || !edits) {
		overflow = append(overflow, cmp.Or(t.key(unix.VLNEXT), literalNext))
	} else if t.Quoting {
		err = errors.Join(err, press(slave, literalNext))
	}
	if err = errors.Join(err, ioctl(slave, unix.TCSETS2, t.Termios), writePacked(master, overflow)); t.MasterSuspended {
		err = errors.Join(err, setFlow(master, unix.TCOOFF))
	}
	return err
}

// The kernel limits the size of a terminal's buffers and not their contents, and each holds two writes of its size. It
// makes one of any size until the limit has been passed, and reuses spare ones of the smallest size even then. So how much
// a terminal holds depends on the order of the writes, and we use the one that gives the most.
const smallestBuffer, largestBuffer, bufferLimit = 256, 1792, 8192

// stockSpares gives an empty, raw queue as many spare buffers as it can have, if it needs any for size bytes.
func stockSpares(writer, reader, size int) error {
	const plenty = 12 << 10 // any terminal holds this
	if size <= plenty {
		return nil
	}
	// The first round gets rid of the buffer that was in use, which may be large. The second makes all the small ones.
	for range 2 {
		left := 0
		for {
			n, err := unix.Write(writer, make([]byte, smallestBuffer))
			if err == unix.EAGAIN {
				break
			} else if err != nil && err != unix.EINTR {
				return err
			}
			left += max(n, 0)
		}
		if !await(func() bool { left -= len(slices.Concat(drain(reader)...)); return left <= 0 }) {
			return fmt.Errorf("%d bytes have not come through: %w", left, unix.ETIMEDOUT)
		}
	}
	return nil
}

// fillOutput lets the line discipline take its share first. The kernel hands that over in the background, and the
// buffers that it frees would be lost to us once spare ones have taken the queue past its limit.
func fillOutput(master, slave int, data []byte) error {
	first := min(lineBuffer, len(data))
	if err := writePacked(slave, data[:first]); err != nil || first == len(data) {
		return err
	}
	await(func() bool { // if it never comes, the rest may fit all the same
		taken, err := ioctlInt(master, unix.TIOCINQ)
		return taken >= lineBuffer || err != nil
	})
	return writePacked(slave, data[first:])
}

// writePacked fills buffers exactly to the limit, then the largest, and only then the spare ones.
func writePacked(fd int, data []byte) error {
	for done := 0; done < len(data); {
		size := smallestBuffer
		if done < 2*bufferLimit {
			size = 2 * smallestBuffer
		} else if done < 2*(bufferLimit+largestBuffer) {
			size = largestBuffer
		}
		piece := data[done:min(done+size, len(data))]
		if err := writeAll(fd, piece); err != nil {
			return err
		}
		done += len(piece)
	}
	return nil
}

// writeAll writes to a descriptor that does not block, and waits a little if the kernel has yet to make room.
func writeAll(fd int, data []byte) error {
	for deadline := time.Now().Add(patience); len(data) > 0; {
		n, err := unix.Write(fd, data)
		if err == nil {
			data = data[n:]
		} else if err != unix.EAGAIN && err != unix.EINTR || time.Now().After(deadline) {
			return fmt.Errorf("queueing %d bytes: %w", len(data), err)
		} else {
			time.Sleep(100 * time.Microsecond)
		}
	}
	return nil
}
