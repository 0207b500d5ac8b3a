package access

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/security"
	"github.com/segue-db/segue/internal/transport/unary"
)

// Invariant: a change is authenticated, authorized and deduplicated against the record that it replaces.

const (
	// maxRecordBytes holds about 10,000 users or grants. Every proxy reads the record once per pollInterval.
	maxRecordBytes = 1 << 20
	// noticeTimeout is how long a call waits for the delivery notice of an equal one. The wait only prevents refusals.
	noticeTimeout      = 2 * time.Second
	noticePollInterval = 200 * time.Millisecond
)

// change is the effect of one call on the record.
type change struct {
	caller *caller
	call   *Call
	// password is nil unless the call sets one.
	password *newPassword
	mutate   func(*seguepb.AccessRecord) error
}

// changeRecord stores the result of mutate, which must leave a record that has its effect unmodified.
func changeRecord(ctx context.Context, password *newPassword, mutate func(*seguepb.AccessRecord) error) error {
	c := findCaller(ctx)
	if c == nil {
		return errNoTokens
	}
	call, isGRPC := findCall(ctx)
	if !isGRPC {
		defer call.ConfirmDelivery()
	}
	next := change{caller: c, call: call, password: password, mutate: mutate}
	for deadline := time.Now().Add(noticeTimeout); ; {
		err := next.storeChange(ctx)
		if !errors.Is(err, ErrResendOvertaken) || time.Now().After(deadline) ||
			!syncutil.Sleep(ctx, noticePollInterval) {
			return err
		}
	}
}

// storeChange stores nothing if the client has abandoned the call before the record was read.
func (c change) storeChange(ctx context.Context) error {
	guard := c.caller.guard
	c.call.guard = guard
	var refusal error
	stored, err := guard.store.UpdateAccess(ctx, guard.getRecord(), func(record *seguepb.AccessRecord) error {
		// An earlier swap with a lost response has stored the change, which may have ended its caller's rights.
		if c.call.isStoredIn(record) {
			return catalog.ErrUnchanged
		}
		if refusal = c.applyChange(record); refusal != nil {
			return refusal
		}
		return unary.ConfirmCaller(ctx)
	})
	if refusal != nil {
		return refusal
	} else if err != nil {
		return fmt.Errorf("%w, and the change may be stored; repeat the call: %w", ErrUnavailable, err)
	}
	guard.adoptRecord(stored)
	return nil
}

func (c change) applyChange(record *seguepb.AccessRecord) error {
	if err := c.caller.checkRights(record); err != nil {
		return err
	}
	calls := c.caller.guard.deliveries.removeEndedCalls(record.GetRecentCalls())
	c.call.EqualIDs = c.call.listEarlierAttempts(calls, c.password)
	record.RecentCalls = nil
	if record.Users == nil {
		record.Users = map[string]*seguepb.User{}
	}
	if record.Roles == nil {
		record.Roles = map[string]*seguepb.Role{}
	}
	previous := proto.CloneOf(record)
	if err := c.mutate(record); err != nil {
		return err
	}
	// The effect of an earlier attempt was present when it was stored, so another change has followed it.
	if len(c.call.EqualIDs) > 0 && !proto.Equal(record, previous) {
		return ErrResendOvertaken
	}
	if size := proto.Size(record); size > maxRecordBytes && size > proto.Size(previous) {
		return newInvalidError("the users and roles would take %d bytes, and the limit is %d", size, maxRecordBytes)
	}
	record.RecentCalls = c.call.appendTo(calls, c.password)
	return nil
}

// checkRights repeats the checks of the call against record, since the proxy's rules may be older.
func (c caller) checkRights(record *seguepb.AccessRecord) error {
	if c.userName == "" {
		return nil
	}
	if digestPassword(record.GetUsers()[c.userName], c.password) != c.passwordDigest {
		return security.ErrUnauthenticated
	}
	if !newRules(record).isPermitted(c.userName, c.privilege, someScope) {
		return c.newDeniedError(someScope)
	}
	return nil
}
