package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// ErrDenied means that etcd does not let this user make the request. An operator can cure that, so it counts as an outage.
var ErrDenied = errors.New("etcd denies it")

// A Login is an etcd user's. The file is read whenever etcd asks for the password, so that can be changed while a role runs.
type Login struct{ User, PasswordFile string }

// Password reads the file, and leaves out the end of its line.
func (l Login) Password() (string, error) {
	text, err := os.ReadFile(l.PasswordFile)
	return strings.TrimRight(string(text), "\r\n"), err
}

// loginRest follows a refused password, as checking one costs etcd a tenth of a second.
const loginRest = time.Second

const loginTimeout = time.Minute

// muteToken is how long a member may answer no call before its token is doubted. A token ends in a place in etcd's log, which a restore
// begins again, and etcd waits to get there.
const muteToken = 3 * time.Second

// Option returns what Dial needs to log in.
func (l Login) Option() Option {
	return func() grpc.DialOption {
		s := &session{Login: l}
		return grpc.WithUnaryInterceptor(s.intercept)
	}
}

// An Option is asked once for each member.
type Option func() grpc.DialOption

// A session is a login at one member.
type session struct {
	Login
	mu        sync.Mutex
	pending   chan struct{} // closed at the end of the login under way, if any
	token     string
	failure   error
	refusedAt time.Time
	// muteSince is when the first call that has run out of time since the last answer or login was sent.
	muteSince time.Time
	// logins counts the answers that gave a token, or said that none is needed.
	logins int
	// doubts counts those since a call last succeeded.
	doubts int
}

func (s *session) intercept(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	if method == pb.Auth_Authenticate_FullMethodName {
		return invoke(ctx, method, req, reply, conn, opts...)
	}
	for stale := 0; ; {
		token, login, err := s.tokenAfter(ctx, conn, stale)
		if err != nil {
			return err
		}
		signed := ctx
		if token != "" {
			signed = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
		}
		sent := time.Now()
		err = invoke(signed, method, req, reply, conn, opts...)
		if s.noteOutcome(ctx, conn, sent, err); stale > 0 || !wantsLogin(err) {
			return err
		}
		stale = login
	}
}

// noteOutcome logs in again, beside the calls, if the token may be why they get no answer. One login at a time cannot flood a slow etcd.
func (s *session) noteOutcome(ctx context.Context, conn *grpc.ClientConn, sent time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err == nil:
		s.muteSince, s.doubts = time.Time{}, 0
	case status.Code(err) != codes.DeadlineExceeded || s.token == "" || s.pending != nil:
	case s.muteSince.IsZero():
		s.muteSince = sent
	case time.Since(s.muteSince) > muteToken<<min(s.doubts, 4):
		s.muteSince, s.pending = time.Time{}, make(chan struct{})
		go s.logIn(context.WithoutCancel(ctx), conn)
	}
}

// tokenAfter returns the token of a later login than stale, and that login's number.
func (s *session) tokenAfter(ctx context.Context, conn *grpc.ClientConn, stale int) (string, int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.logins <= stale && time.Since(s.refusedAt) >= loginRest {
		if s.pending == nil {
			s.pending = make(chan struct{})
			go s.logIn(context.WithoutCancel(ctx), conn)
		}
		pending := s.pending
		s.mu.Unlock()
		select {
		case <-pending:
		case <-ctx.Done():
		}
		s.mu.Lock()
	}
	if s.logins > stale {
		return s.token, s.logins, nil
	}
	return "", 0, cmp.Or(ctx.Err(), s.failure)
}

// logIn outlasts the try that has asked for it. When all hosts log in at once, each would otherwise give up and add to the queue.
func (s *session) logIn(ctx context.Context, conn *grpc.ClientConn) {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	var res *pb.AuthenticateResponse
	password, err := s.Password()
	if err != nil {
		err = fmt.Errorf("%w, for want of a password: %w", ErrDenied, err)
	} else {
		res, err = pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: s.User, Password: password})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		s.token, s.logins, s.doubts = res.GetToken(), s.logins+1, s.doubts+1
	} else if s.failure = err; isDenial(err) {
		s.refusedAt = time.Now()
	}
	close(s.pending)
	s.pending = nil
}

func isOneOf(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

func wantsLogin(err error) bool {
	return isOneOf(err, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCUserEmpty) ||
		status.Convert(err).Message() == "auth: revision in header is old" // etcd 3.4.16 does not translate it
}

func isDenial(err error) bool {
	return wantsLogin(err) || isOneOf(err, rpctypes.ErrGRPCAuthFailed, rpctypes.ErrGRPCPermissionDenied)
}
