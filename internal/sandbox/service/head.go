package service

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/net/http/httpguts"
)

// A parsed head can take many times its bytes, and that memory is the daemon's (rule 11). So a head stays in the spool until it
// is whole, and is then parsed only for a moment, or for a try that has been charged for it.

const (
	maxHeaderBytes = 64 << 10
	// What a parsed head takes for each of its bytes and lines, with the copies that sending it makes.
	bytesPerHeadByte, bytesPerHeadLine = 4, 192
	// A try may take headAllowance for a head. All of a host's share headMemory for the rest, and one sandbox's get
	// headShare of that, which is more than any head takes.
	headAllowance, headShare, headMemory = 16 << 10, 8 << 20, 64 << 20
	// parsers is how many heads of a host are checked at once.
	parsers = 4
)

var errNoRoomForHeads = errors.New("other requests with large headers hold all of the host's memory for those")

// awaitHead returns, once the request's head is whole, the memory that parsing it takes. more is as in messageReader.
func (x *exchange) awaitHead(more func() error) (cost int64, err error) {
	limited := &io.LimitedReader{R: &messageReader{message: x.request, more: more}, N: maxHeaderBytes}
	lines := bufio.NewReader(limited)
	for begun := false; ; cost += bytesPerHeadLine {
		line, isPrefix, err := lines.ReadLine()
		switch {
		case err != nil && limited.N == 0:
			return 0, errors.New("its headers are too long")
		case err != nil:
			return 0, err
		case len(line) == 0 && !begun:
			return cost, nil
		}
		begun, cost = isPrefix, cost+bytesPerHeadByte*int64(len(line))
	}
}

// parse comes after awaitHead.
func parse(request *messageReader) (*http.Request, error) {
	return http.ReadRequest(bufio.NewReader(request))
}

// checkHead keeps nothing of the head, as the body may never come.
func (x *exchange) checkHead(more func() error) (body io.Reader, expectsContinue bool, err error) {
	turns := x.table.host.parsing
	turns <- struct{}{}
	defer func() { <-turns }()
	source := &messageReader{message: x.request}
	req, err := parse(source)
	if err != nil {
		return nil, false, err
	}
	source.more = more // only now, as a turn must not wait for the program
	for name := range req.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, false, fmt.Errorf("no header can have the name %.80q", name)
		}
	}
	body, expectsContinue = req.Body, httpguts.HeaderValuesContainsToken(req.Header["Expect"], "100-continue")
	*req = http.Request{} // a chunked body refers to it
	return body, expectsContinue, nil
}

// holdHead charges a try for a head of that cost. The caller calls done. A wait for the sandbox's own share excuses nothing.
func (t *Table) holdHead(ctx context.Context, cost int64) (done func(), err error) {
	if cost -= headAllowance; cost <= 0 {
		return func() {}, nil
	}
	if err := t.heads.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	if !t.host.heads.TryAcquire(cost) {
		t.heads.Release(cost)
		return nil, unreachable{errNoRoomForHeads}
	}
	return func() {
		t.host.heads.Release(cost)
		t.heads.Release(cost)
	}, nil
}
