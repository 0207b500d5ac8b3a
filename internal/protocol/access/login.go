package access

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/singleflight"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/transport/security"
)

// See journal/protocol/failed-logins.md.
const (
	// failureDuration is the least time of the check of a wrong password. It bounds the rate of one host's guesses for
	// one name, and exceeds the time of bcrypt, so that an unknown name takes as long without it.
	failureDuration = 250 * time.Millisecond
	// maxQueuedCheckCount bounds the different passwords for one name from one host that wait for their check.
	maxQueuedCheckCount  = 8
	maxFailedDigestCount = 4096
	// failureLogInterval is the least time between two log lines for one user.
	failureLogInterval = 10 * time.Second
)

var errTooManyGuesses = fmt.Errorf("%w: too many logins of this user from this host have failed", ErrUnavailable)

type digest = [sha256.Size]byte

func digestPassword(user *seguepb.User, password string) digest {
	return sha256.Sum256(append(slices.Clip(user.GetPasswordHash()), password...))
}

type clientAddressKey struct{}

// WithClientAddress returns the context of the calls from address.
func WithClientAddress(ctx context.Context, address net.Addr) context.Context {
	return context.WithValue(ctx, clientAddressKey{}, address)
}

func getClientHost(ctx context.Context) string {
	if address, isTCP := ctx.Value(clientAddressKey{}).(*net.TCPAddr); isTCP {
		return address.IP.String()
	}
	return ""
}

// checkQueues has a FIFO lock for each key in use.
type checkQueues struct {
	mutex  sync.Mutex
	queues map[string]*checkQueue
}

type checkQueue struct {
	slot chan struct{}
	// length includes the holder of slot.
	length int
}

// acquireSlot returns nil if maxLength is positive, and that many callers hold or await the slot of key.
func (q *checkQueues) acquireSlot(key string, maxLength int) (releaseSlot func()) {
	q.mutex.Lock()
	if q.queues == nil {
		q.queues = map[string]*checkQueue{}
	}
	if q.queues[key] == nil {
		q.queues[key] = &checkQueue{slot: make(chan struct{}, 1)}
	}
	queue := q.queues[key]
	if maxLength > 0 && queue.length >= maxLength {
		q.mutex.Unlock()
		return nil
	}
	queue.length++
	q.mutex.Unlock()
	queue.slot <- struct{}{}
	return func() {
		<-queue.slot
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if queue.length--; queue.length == 0 {
			delete(q.queues, key)
		}
	}
}

// passwordChecker runs one bcrypt comparison at a time, so wrong passwords take at most one processor from searches.
// The users take turns, and so do the hosts of one user.
type passwordChecker struct {
	// verifiedDigests maps a user name to the result of digestPassword for its last correct password.
	verifiedDigests sync.Map
	checks          singleflight.Group
	// processorQueue has only the empty key.
	hostQueues, userQueues, processorQueue checkQueues

	mutex sync.Mutex
	// failedDigests has the recent wrong passwords, each with its name and the hash that it was compared with.
	failedDigests map[digest]bool
}

func (p *passwordChecker) isVerified(name string, passwordDigest digest) bool {
	verified, _ := p.verifiedDigests.Load(name)
	return verified == passwordDigest
}

func (p *passwordChecker) hasFailed(attempt digest) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failedDigests[attempt]
}

func (p *passwordChecker) addFailure(attempt digest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failedDigests == nil || len(p.failedDigests) >= maxFailedDigestCount {
		p.failedDigests = map[digest]bool{}
	}
	p.failedDigests[attempt] = true
}

// verifyPassword returns security.ErrUnauthenticated for a wrong password, and for a nil user.
func (p *passwordChecker) verifyPassword(ctx context.Context, name string, user *seguepb.User, password string) error {
	passwordDigest, host := digestPassword(user, password), getClientHost(ctx)
	attempt := sha256.Sum256(append(passwordDigest[:], name...))
	// The check outlasts a canceled call, so that its repetition finds the result.
	results := p.checks.DoChan(string(attempt[:])+host, func() (any, error) {
		if user != nil && p.isVerified(name, passwordDigest) {
			return nil, nil
		} else if p.hasFailed(attempt) {
			return nil, security.ErrUnauthenticated
		}
		releaseSlot := p.hostQueues.acquireSlot(name+":"+host, maxQueuedCheckCount)
		if releaseSlot == nil {
			return nil, errTooManyGuesses
		}
		defer releaseSlot()
		endTime := time.Now().Add(failureDuration)
		// bcrypt ignores the rest of a longer password.
		if user != nil && len(password) <= maxPasswordBytes && p.comparePassword(name, user, password, attempt) {
			return nil, nil
		}
		time.Sleep(time.Until(endTime))
		p.addFailure(attempt)
		return nil, security.ErrUnauthenticated
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *passwordChecker) comparePassword(name string, user *seguepb.User, password string, attempt digest) bool {
	defer p.userQueues.acquireSlot(name, 0)()
	// Another host may have sent the same password meanwhile.
	passwordDigest := digestPassword(user, password)
	if isVerified := p.isVerified(name, passwordDigest); isVerified || p.hasFailed(attempt) {
		return isVerified
	}
	defer p.processorQueue.acquireSlot("", 0)()
	if bcrypt.CompareHashAndPassword(user.GetPasswordHash(), []byte(password)) != nil {
		return false
	}
	p.verifiedDigests.Store(name, passwordDigest)
	return true
}

// verifyLogin returns the user whose password authorization has.
func (g *Guard) verifyLogin(ctx context.Context, authorization string) (user *seguepb.User, err error) {
	name, password, isLogin := security.DecodeLogin(authorization)
	if err = security.ErrUnauthenticated; isLogin {
		user, err = g.verifyUser(ctx, name, password)
	}
	if errors.Is(err, security.ErrUnauthenticated) || errors.Is(err, errTooManyGuesses) {
		g.reportFailure(ctx, name)
	}
	return user, err
}

// verifyUser reloads the rules once before a refusal, since another proxy may just have stored the user or the
// password. So a wrong password and an unknown name both take one load and one failed check.
func (g *Guard) verifyUser(ctx context.Context, name, password string) (*seguepb.User, error) {
	checked := g.findUser(name)
	if checked != nil {
		if err := g.passwords.verifyPassword(
			ctx,
			name,
			checked,
			password,
		); !errors.Is(
			err,
			security.ErrUnauthenticated,
		) {
			return checked, err
		}
	}
	if err := g.reloadRules(ctx); err != nil {
		return nil, err
	}
	current := g.findUser(name)
	if checked != nil && slices.Equal(current.GetPasswordHash(), checked.GetPasswordHash()) {
		return nil, security.ErrUnauthenticated
	}
	return current, g.passwords.verifyPassword(ctx, name, current, password)
}

// ReportInvalidToken counts and logs a call that a transport has refused by its token.
func (g *Guard) ReportInvalidToken(ctx context.Context) { g.reportFailure(ctx, "") }

// failureLog has, by user name, the failures since the last log line. The empty name stands for all others.
type failureLog struct {
	mutex   sync.Mutex
	entries map[string]failureEntry
}

type failureEntry struct {
	logTime time.Time
	count   int
}

// countFailure returns the number of failures to log now, or 0.
func (l *failureLog) countFailure(name string) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.entries == nil {
		l.entries = map[string]failureEntry{}
	}
	entry := l.entries[name]
	if entry.count++; time.Since(entry.logTime) >= failureLogInterval {
		count, entry = entry.count, failureEntry{logTime: time.Now()}
	}
	l.entries[name] = entry
	return count
}

// reportFailure logs name only if it is a user's, because any other may be part of a secret.
func (g *Guard) reportFailure(ctx context.Context, name string) {
	g.OnFailedLogin()
	if g.findUser(name) == nil {
		name = ""
	}
	if count := g.failures.countFailure(name); count > 0 {
		g.Logger.Warn("refused a wrong credential", "user", name, "host", getClientHost(ctx), "count", count)
	}
}
