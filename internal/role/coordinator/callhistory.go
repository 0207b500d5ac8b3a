package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

const (
	// callRetention exceeds the 210 s for which pymilvus resends a call, and the difference of two leaders' clocks.
	callRetention = 10 * time.Minute
	// A change is refused while maxRecordedCallCount calls are retained.
	maxRecordedCallCount = 1 << 14
	// Beyond maxUnchangedCallCount calls that have changed nothing, the oldest of them is forgotten. Its resend then
	// equals a call whose first attempt never arrived.
	maxUnchangedCallCount = maxRecordedCallCount / 4
	// unchangedCallTimeout bounds how long such a call waits for the bucket.
	unchangedCallTimeout = time.Second
	// noticeTimeout is how long after the end of a call an equal one waits for its delivery notice. The wait only
	// prevents refusals.
	noticeTimeout      = 2 * time.Second
	noticePollInterval = 10 * time.Millisecond
)

var errResendOvertaken = status.Error(codes.Unknown, "this call changed nothing, because it may be the resend of "+
	"an equal call that another change has followed; read the state, and repeat the call if it is still needed "+
	"(with a new idempotency key, if it has one)")

var errHistoryFull = status.Errorf(
	codes.Unavailable,
	"this call changed nothing, because %d catalog calls of the last "+
		"%s can still be resent, which is the limit",
	maxRecordedCallCount,
	callRetention,
)

// recordedCall is a seguepb.RecordedCall with the state that ends with the term.
type recordedCall struct {
	// stored is replaced, never modified.
	stored *seguepb.RecordedCall
	// confirmationTime is the issueTime of the call's token, after which its client was still waiting. It is 0 for a
	// call of an earlier term.
	confirmationTime time.Duration
	// endTime is zero while the call runs.
	endTime time.Time
	// isUnchanged is set for a call of this term that has found its effect present.
	isUnchanged bool
}

// callHistory keeps a client's resend of a catalog call from undoing a later change. It stores each call before its
// effect, and removes it when the response has reached the client. A call that equals a stored one is refused if it
// would change the catalog, and another change has followed the stored one.
type callHistory struct {
	mirror *catalog.Mirror
	// fileSlot is held while the bucket is accessed, and guards file and storedVersion.
	fileSlot      *semaphore.Weighted
	file          *catalog.CallHistoryFile
	storedVersion uint64

	mutex sync.Mutex
	// calls is in the order of their changes, and version counts its modifications.
	calls   []*recordedCall
	version uint64
}

func newCallHistory(mirror *catalog.Mirror) *callHistory {
	return &callHistory{mirror: mirror, fileSlot: semaphore.NewWeighted(1)}
}

// loadCalls reads the bucket in its first successful call. The claim of the catalog has fenced every change whose
// call an earlier leader stores after that read.
func (h *callHistory) loadCalls(ctx context.Context) error {
	if h.getVersion() > 0 {
		return nil
	}
	if err := h.fileSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.fileSlot.Release(1)
	if h.file != nil {
		return nil
	}
	file, history, err := h.mirror.OpenCallHistory(ctx)
	if err != nil {
		return err
	}
	// A leader in between may have run a release that records no change.
	hasGap := history.GetHeader().GetEpoch()+1 != h.mirror.Epoch()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, stored := range history.GetCalls() {
		call := &recordedCall{stored: stored, endTime: time.Now()}
		if h.calls = append(h.calls, call); hasGap {
			call.markOvertaken()
		}
	}
	h.file, h.version, h.storedVersion = file, 1, 1
	return nil
}

func (h *callHistory) getVersion() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.version
}

// storeCalls returns when the bucket has every modification that has preceded it. It follows loadCalls.
func (h *callHistory) storeCalls(ctx context.Context) error {
	requiredVersion := h.getVersion()
	if err := h.fileSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.fileSlot.Release(1)
	if h.storedVersion >= requiredVersion {
		return nil
	}
	h.mutex.Lock()
	h.calls = slices.DeleteFunc(h.calls, (*recordedCall).isExpired)
	version, calls := h.version, make([]*seguepb.RecordedCall, len(h.calls))
	for index, call := range h.calls {
		calls[index] = call.stored
	}
	h.mutex.Unlock()
	err := h.file.ReplaceCalls(ctx, calls)
	if err == nil {
		h.storedVersion = version
	}
	return err
}

func (c *recordedCall) isExpired() bool {
	return time.Since(time.UnixMilli(c.stored.GetCreatedUnixMs())) > callRetention
}

func (c *recordedCall) markOvertaken() {
	c.stored = proto.CloneOf(c.stored)
	c.stored.IsOvertaken, c.stored.NameHashes = true, nil
}

// listEarlierAttemptsLocked returns the calls that the call of ctx may repeat. A client abandons an attempt before it
// resends it, so a call whose client was confirmed after the start of this one is none of them.
func (h *callHistory) listEarlierAttemptsLocked(ctx context.Context) (attempts []*recordedCall) {
	call, startTime := precondition.GetCall(ctx), getEditToken(ctx).startTime
	if call.ID == 0 {
		return nil
	}
	for _, recorded := range h.calls {
		id := recorded.stored.GetId()
		// A load balancer that terminates HTTP/2 can lose a response that it has acknowledged, so a mark outranks that.
		isAnswered := recorded.stored.GetIsDelivered() || slices.Contains(call.AnsweredIDs, id)
		mayBeResent := recorded.stored.GetRequestHash() == call.RequestHash && !call.IsFirstAttempt &&
			recorded.confirmationTime < startTime && (!isAnswered || call.IsMarkedResend)
		if (id == call.ID || mayBeResent) && !recorded.isExpired() {
			attempts = append(attempts, recorded)
		}
	}
	return attempts
}

// overtakenAttemptError is errResendOvertaken for attempt, whose delivery notice may still arrive.
type overtakenAttemptError struct{ attempt *recordedCall }

func (overtakenAttemptError) Error() string { return errResendOvertaken.Error() }

// beginChange requires the editor's slot, and precedes the effect of a call on names. collectionID is the collection
// that the proxy has resolved for it, or 0.
func (h *callHistory) beginChange(ctx context.Context, collectionID uint64, names ...string) error {
	if err := h.checkResend(ctx, collectionID); err != nil {
		return err
	}
	return h.recordCall(ctx, collectionID, names...)
}

// checkResend returns an overtakenAttemptError if the call of ctx must change nothing.
func (h *callHistory) checkResend(ctx context.Context, collectionID uint64) error {
	if err := h.loadCalls(ctx); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, attempt := range h.listEarlierAttemptsLocked(ctx) {
		if attempt.stored.GetIsOvertaken() || attempt.stored.GetCollectionId() != collectionID {
			return overtakenAttemptError{attempt}
		}
	}
	return nil
}

// recordCall is beginChange without checkResend, for a call that finds its effect present.
func (h *callHistory) recordCall(ctx context.Context, collectionID uint64, names ...string) error {
	if err := h.loadCalls(ctx); err != nil {
		return err
	}
	added := newRecordedCall(ctx, collectionID, names)
	isAdded, err := h.addCall(added)
	if err != nil {
		return err
	}
	if err = h.storeCalls(ctx); err != nil && isAdded {
		// The call has no effect, so its resend may have one.
		h.removeCall(added.stored.GetId())
	}
	return err
}

// recordUnchangedCall requires the editor's slot. It records a call that changes nothing, and so overtakes no other. The
// next change stores it before its own effect, if storeUnchangedCall has not.
func (h *callHistory) recordUnchangedCall(ctx context.Context, collectionID uint64, names ...string) error {
	added := newRecordedCall(ctx, collectionID, names)
	if added.isUnchanged = true; added.stored.GetId() == 0 {
		return nil
	}
	if err := h.loadCalls(ctx); err != nil {
		return err
	}
	_, err := h.addCall(added)
	return err
}

// storeUnchangedCall follows the release of the slot, so that concurrent calls share one swap. It lets the next leader
// know the call of ctx. A failure leaves the call in memory, and must not fail a load in a full bucket.
func (h *callHistory) storeUnchangedCall(ctx context.Context) {
	h.mutex.Lock()
	index := h.findCallLocked(precondition.GetCall(ctx).ID)
	isUnchanged := index >= 0 && h.calls[index].isUnchanged
	h.mutex.Unlock()
	if isUnchanged {
		_ = waitAtMost(ctx, unchangedCallTimeout, h.storeCalls)
	}
}

func newRecordedCall(ctx context.Context, collectionID uint64, names []string) *recordedCall {
	call := precondition.GetCall(ctx)
	stored := &seguepb.RecordedCall{
		Id: call.ID, RequestHash: call.RequestHash, CollectionId: collectionID, CreatedUnixMs: time.Now().UnixMilli(),
		HasMarkedResends: call.IsFirstAttempt || call.IsMarkedResend,
	}
	for _, name := range names {
		stored.NameHashes = append(stored.NameHashes, xxhash.Sum64String(name))
	}
	return &recordedCall{stored: stored, confirmationTime: getEditToken(ctx).issueTime}
}

// addCall marks the other calls on the names of a change as overtaken. It adds no call twice, and none without an ID.
func (h *callHistory) addCall(added *recordedCall) (isAdded bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := h.findCallLocked(added.stored.GetId()); index >= 0 {
		call := h.calls[index]
		call.endTime, call.isUnchanged = time.Time{}, call.isUnchanged && added.isUnchanged
	} else if isAdded = added.stored.GetId() != 0; isAdded {
		if err := h.appendCallLocked(added); err != nil {
			return false, err
		}
	}
	if added.isUnchanged {
		return isAdded, nil
	}
	isChangedName := func(nameHash uint64) bool { return slices.Contains(added.stored.GetNameHashes(), nameHash) }
	for _, call := range h.calls {
		isEqual := call.stored.GetRequestHash() == added.stored.GetRequestHash()
		if !isEqual && slices.ContainsFunc(call.stored.GetNameHashes(), isChangedName) {
			call.markOvertaken()
			h.version++
		}
	}
	return isAdded, nil
}

// appendCallLocked forgets no change that can still be resent.
func (h *callHistory) appendCallLocked(added *recordedCall) error {
	h.calls = slices.DeleteFunc(h.calls, (*recordedCall).isExpired)
	unchangedCount, oldestIndex := 0, -1
	for index, call := range slices.Backward(h.calls) {
		if call.isUnchanged {
			unchangedCount, oldestIndex = unchangedCount+1, index
		}
	}
	switch isFull := len(h.calls) >= maxRecordedCallCount; {
	case isFull && unchangedCount > 0 || added.isUnchanged && unchangedCount >= maxUnchangedCallCount:
		h.calls = slices.Delete(h.calls, oldestIndex, oldestIndex+1)
	case isFull && !added.isUnchanged:
		return errHistoryFull
	}
	h.calls = append(h.calls, added)
	h.version++
	return nil
}

func (h *callHistory) findCallLocked(callID uint64) (index int) {
	return slices.IndexFunc(h.calls, func(call *recordedCall) bool { return call.stored.GetId() == callID })
}

// recordDelivery keeps a call only for the resends that its client marks.
func (h *callHistory) recordDelivery(callID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := h.findCallLocked(callID)
	if index < 0 {
		return
	}
	if call := h.calls[index]; call.stored.GetHasMarkedResends() {
		call.stored = proto.CloneOf(call.stored)
		call.stored.IsDelivered = true
	} else {
		h.calls = slices.Delete(h.calls, index, index+1)
	}
	h.version++
}

func (h *callHistory) removeCall(callID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := h.findCallLocked(callID); index >= 0 {
		h.calls = slices.Delete(h.calls, index, index+1)
		h.version++
	}
}

// runAfterNotices repeats runCall while it fails for an attempt whose delivery notice then arrives.
func (h *callHistory) runAfterNotices(ctx context.Context, runCall func() error) error {
	for {
		err := runCall()
		overtaken, isOvertaken := errors.AsType[overtakenAttemptError](err)
		if !isOvertaken {
			return err
		}
		if err := h.waitForNotice(ctx, overtaken.attempt); err != nil {
			return err
		}
	}
}

func (h *callHistory) waitForNotice(ctx context.Context, attempt *recordedCall) error {
	for {
		h.mutex.Lock()
		isRecorded := slices.Contains(h.listEarlierAttemptsLocked(ctx), attempt)
		endTime, attemptID := attempt.endTime, attempt.stored.GetId()
		h.mutex.Unlock()
		switch {
		case !isRecorded:
			return nil
		case attemptID == precondition.GetCall(ctx).ID || !endTime.IsZero() && time.Since(endTime) > noticeTimeout:
			return errResendOvertaken
		}
		if err := syncutil.SleepOrError(ctx, noticePollInterval); err != nil {
			return err
		}
	}
}

// finishCall ends the call of ctx. Its trailer names the ended calls that it may repeat, so that the proxy can exempt
// the later calls of a connection from them.
func (h *callHistory) finishCall(ctx context.Context) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var callIDs []uint64
	callID := precondition.GetCall(ctx).ID
	for _, attempt := range h.listEarlierAttemptsLocked(ctx) {
		if id := attempt.stored.GetId(); id == callID {
			attempt.endTime = time.Now()
		} else if !attempt.endTime.IsZero() && !attempt.stored.GetIsDelivered() {
			callIDs = append(callIDs, id)
		}
	}
	if len(callIDs) > 0 {
		// Without the trailer, one more call is refused.
		_ = grpc.SetTrailer(ctx, precondition.EncodeEqualCalls(callIDs))
	}
}

// ConfirmDelivery implements seguepb.CoordinatorServer.
func (c *coordinator) ConfirmDelivery(
	ctx context.Context, notice *seguepb.DeliveryNotice,
) (*seguepb.DeliveryConfirmation, error) {
	return callLeader(ctx, c, func(_ context.Context, t *term) (*seguepb.DeliveryConfirmation, error) {
		// The write continues if the proxy stops, so that the next leader does not refuse an equal call.
		storeContext, cancel := context.WithTimeout(t.ctx, editTimeout)
		defer cancel()
		history := t.editor.history
		if err := history.loadCalls(storeContext); err != nil {
			return nil, err
		}
		history.recordDelivery(notice.GetCallId())
		return &seguepb.DeliveryConfirmation{}, history.storeCalls(storeContext)
	})
}

// CheckResend implements seguepb.CoordinatorServer.
func (c *coordinator) CheckResend(ctx context.Context, _ *seguepb.ResendCheck) (*seguepb.CatalogChange, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.CatalogChange, error) {
		history := t.editor.history
		return &seguepb.CatalogChange{}, t.editor.runCall(ctx, callTarget{}, func(ctx context.Context) error {
			if err := history.loadCalls(ctx); err != nil {
				return err
			}
			history.mutex.Lock()
			defer history.mutex.Unlock()
			if attempts := history.listEarlierAttemptsLocked(ctx); len(attempts) > 0 {
				return overtakenAttemptError{attempts[0]}
			}
			return nil
		})
	})
}
