package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/transport/precondition"
)

const (
	maxTrackedNameCount = 4096
	// maxTokenDelay bounds how long a refused call delays the first token of other calls on its names.
	maxTokenDelay = 2 * time.Second
)

var errRepetitionOvertaken = status.Error(codes.Unknown,
	"an interrupted attempt of this call may have been applied and then replaced by another call")

var errStalledCallOvertaken = status.Error(
	codes.Aborted,
	"the request has stalled on its way to the proxy, and a later call on its name or a new leader may have overtaken it",
)

// editToken orders a catalog call. Its times are those of the callOrder with its nonce.
type editToken struct {
	nonce uint64
	// startTime is the issueTime of the call's first token. It identifies the call.
	startTime, issueTime time.Duration
	// directoryRevision is the directory's revision at issueTime.
	directoryRevision uint64
}

func (t editToken) String() string {
	return fmt.Sprintf("%d.%d.%d.%d", t.nonce, t.startTime, t.issueTime, t.directoryRevision)
}

// parseEditToken returns the zero token for the placeholder and for any other malformed text.
func parseEditToken(text string) (t editToken) {
	if _, err := fmt.Sscanf(
		text,
		"%d.%d.%d.%d",
		&t.nonce,
		&t.startTime,
		&t.issueTime,
		&t.directoryRevision,
	); err != nil {
		return editToken{}
	}
	return t
}

// getEditToken returns the token of an incoming call.
func getEditToken(ctx context.Context) editToken {
	return parseEditToken(precondition.GetValue(ctx, precondition.TokenKey))
}

// nameHistory summarizes the admitted calls on one name, including those that have changed nothing.
type nameHistory struct {
	// maxStartTime is the highest startTime of those calls.
	maxStartTime time.Duration
	// lastStartTime and lastAdmissionTime are those of the last call.
	lastStartTime, lastAdmissionTime time.Duration
	// otherAdmissionTime is the last admission of any other call.
	otherAdmissionTime time.Duration
	// No first token is issued before resumeTime, so that a stream of new calls cannot starve a refused one.
	resumeTime time.Duration
}

// callOrder keeps an abandoned catalog call from following a later call on the same name. A proxy confirms its
// caller after it has received a token. A call that starts after the caller has given up therefore has a startTime
// above that token's issueTime, and its admission invalidates the token.
type callOrder struct {
	// nonce identifies the term, and is not 0.
	nonce  uint64
	origin time.Time
	// claimedRevision is the directory's revision at the start of the term.
	claimedRevision uint64

	mutex    sync.Mutex
	lastTime time.Duration
	// histories lacks the calls before resetTime.
	resetTime time.Duration
	histories map[string]nameHistory
}

func newCallOrder(claimedRevision uint64) *callOrder {
	return &callOrder{
		nonce: rand.Uint64() | 1, origin: time.Now(), claimedRevision: claimedRevision,
		histories: map[string]nameHistory{},
	}
}

// advanceTimeLocked returns a strictly increasing time since origin.
func (o *callOrder) advanceTimeLocked() time.Duration {
	o.lastTime = max(o.lastTime+1, time.Since(o.origin))
	return o.lastTime
}

// issueFirstToken answers a call on names whose token is not of this term with ABORTED and a token. It returns nil
// for any other call.
func (o *callOrder) issueFirstToken(ctx context.Context, names []string, directoryRevision uint64) error {
	text := precondition.GetValue(ctx, precondition.TokenKey)
	if text == "" || parseEditToken(text).nonce == o.nonce {
		return nil
	}
	// Without a delay, the mutex is held until the token is issued, so that no refusal comes between the two.
	o.mutex.Lock()
	if delay := o.getTokenDelayLocked(names); delay > 0 {
		o.mutex.Unlock()
		if err := syncutil.SleepOrError(ctx, delay); err != nil {
			return err
		}
		o.mutex.Lock()
	}
	defer o.mutex.Unlock()
	now := o.advanceTimeLocked()
	return sendToken(ctx, editToken{o.nonce, now, now, directoryRevision})
}

func (o *callOrder) getTokenDelayLocked(names []string) (delay time.Duration) {
	for _, name := range names {
		delay = max(delay, o.histories[name].resumeTime-time.Since(o.origin))
	}
	return delay
}

func sendToken(ctx context.Context, token editToken) error {
	if err := grpc.SetTrailer(ctx, metadata.Pairs(precondition.TokenKey, token.String())); err != nil {
		return err
	}
	return status.Error(codes.Aborted, "the call needs the token in this response")
}

// admitCall records a call on names, or answers ABORTED and a new token if a later call has been admitted on one of
// them. It requires the editor's slot, so that calls take effect in the order of their admission.
func (o *callOrder) admitCall(ctx context.Context, names []string, directoryRevision uint64) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := o.advanceTimeLocked()
	token := getEditToken(ctx)
	if token.nonce == 0 {
		token.startTime, token.issueTime = now, now
	}
	minIssueTime := o.resetTime
	for _, name := range names {
		minIssueTime = max(minIssueTime, o.histories[name].maxStartTime)
	}
	// The proxy has measured the stall after it had the token, so the stall began no earlier than the difference.
	stallDuration, _ := time.ParseDuration(precondition.GetValue(ctx, precondition.StallDurationKey))
	if stallDuration > 0 && token.issueTime-stallDuration < minIssueTime {
		return errStalledCallOvertaken
	}
	if token.issueTime < minIssueTime {
		resumeTime := now + min(2*(now-token.issueTime), maxTokenDelay)
		o.updateHistoriesLocked(names, func(history *nameHistory) {
			history.resumeTime = max(history.resumeTime, resumeTime)
		})
		return sendToken(ctx, editToken{o.nonce, token.startTime, now, directoryRevision})
	}
	o.updateHistoriesLocked(names, func(history *nameHistory) {
		if history.lastStartTime != token.startTime {
			history.otherAdmissionTime = history.lastAdmissionTime
		}
		history.maxStartTime = max(history.maxStartTime, token.startTime)
		history.lastStartTime, history.lastAdmissionTime = token.startTime, now
	})
	return nil
}

func (o *callOrder) updateHistoriesLocked(names []string, update func(*nameHistory)) {
	if len(o.histories) >= maxTrackedNameCount {
		o.resetTime = o.lastTime
		clear(o.histories)
	}
	for _, name := range names {
		history := o.histories[name]
		update(&history)
		o.histories[name] = history
	}
}

// checkRepetition precedes the change of an admitted call whose effect is absent. It fails if an earlier attempt of
// the call may have had that effect, and another call on names may have undone it.
func (o *callOrder) checkRepetition(ctx context.Context, names ...string) error {
	attempted := parseEditToken(precondition.GetValue(ctx, precondition.AttemptedTokenKey))
	if attempted.nonce == 0 {
		return nil
	}
	if attempted.nonce != o.nonce {
		// The claim is one swap. Any other swap since the token may be a change of an earlier term.
		if o.claimedRevision != attempted.directoryRevision+1 {
			return errRepetitionOvertaken
		}
		attempted.issueTime = 0
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, name := range names {
		if max(o.resetTime, o.histories[name].otherAdmissionTime) > attempted.issueTime {
			return errRepetitionOvertaken
		}
	}
	return nil
}
