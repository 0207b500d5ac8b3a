package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// The proxies change the record of users and roles without a leader, so they also keep its shadow, and restore the
// record. Each method takes known, a version that the caller has read or stored before, or nil.
// See journal/protocol/access-record-history.md.

var accessLocation = location{key: AccessKey, kind: format.KindAccess}

// accessState is one read of the record of users and roles and of its shadow.
type accessState struct {
	// latest has the latest intact version, and the ETag of the record's object.
	latest storedRecord
	shadow storedRecord
	// damage is nil if the record's object holds latest.
	damage *Damage
}

// IsAccessOlder reports whether record was stored before other. Either may be nil.
func IsAccessOlder(record, other *seguepb.AccessRecord) bool { return isOlder(record, other) }

// haveCommonUser reports whether two versions have a password hash in common. Its salt then proves that one descends
// from the other.
func haveCommonUser(left, right Record) bool {
	for name, user := range left.(*seguepb.AccessRecord).GetUsers() {
		if bytes.Equal(user.GetPasswordHash(), right.(*seguepb.AccessRecord).GetUsers()[name].GetPasswordHash()) {
			return true
		}
	}
	return false
}

// loadAccess fails with ErrDamaged if the record's object may hold changes that its replacement would lack:
//   - It is corrupt and has no intact shadow. The responses may have been corrupted in transit.
//   - Only its shadow is later, and may be from before a loss after which an earlier release has created the record.
func (c *Catalog) loadAccess(ctx context.Context, known Record) (state accessState, err error) {
	// The shadow is stored after the record, so it is read first.
	if state.shadow, err = c.load(ctx, accessLocation.locateShadow()); err != nil && !IsUnreadable(err) {
		return state, err
	}
	hasShadow := err == nil
	latestCopy := known
	if isOlder(known, state.shadow.record) {
		latestCopy = state.shadow.record
	}
	if state.latest, err = c.load(ctx, accessLocation); err != nil && !IsUnreadable(err) {
		return state, err
	}
	switch state.damage = findDamage(accessLocation, state.latest.record, err, latestCopy); {
	case errors.Is(err, format.ErrCorrupt) && !hasShadow:
		return state, fmt.Errorf("%w: %q has no intact copy in the bucket: %s; if this persists, restore its last "+
			"version, or delete it and create the users again", ErrDamaged, AccessKey, state.damage.Problem)
	case err == nil && state.damage != nil && !isOlder(state.latest.record, known) &&
		!haveCommonUser(state.latest.record, latestCopy):
		state.damage.Problem = fmt.Sprintf(
			"it has a lower revision than %q, and none of its users; delete that object "+
				"if the users were created again after a loss, and otherwise this one",
			ShadowsPrefix+AccessKey,
		)
		return state, fmt.Errorf("%w: %q: %s", ErrDamaged, AccessKey, state.damage.Problem)
	case state.damage != nil && state.damage.Copy != nil:
		state.latest.record = state.damage.Copy
	default:
		state.damage = nil
	}
	return state, nil
}

// ReadAccess returns the latest intact version of the users and roles, which is not older than known.
// isDamaged is set if RepairAccess would replace the record's object.
func (c *Catalog) ReadAccess(
	ctx context.Context, known *seguepb.AccessRecord,
) (record *seguepb.AccessRecord, isDamaged bool, err error) {
	if known != nil {
		stored, err := c.load(ctx, accessLocation)
		if err != nil && !IsUnreadable(err) {
			return nil, false, err
		} else if !errors.Is(err, format.ErrCorrupt) && !isOlder(stored.record, known) {
			return stored.record.(*seguepb.AccessRecord), false, nil
		}
	}
	state, err := c.loadAccess(ctx, known)
	if err != nil {
		return nil, false, err
	}
	return state.latest.record.(*seguepb.AccessRecord), state.damage != nil, nil
}

// CheckAccess returns the damage of the record of users and roles, or nil. It writes nothing.
func (c *Catalog) CheckAccess(ctx context.Context) (*Damage, error) {
	state, err := c.loadAccess(ctx, newRecord(accessLocation.kind))
	if errors.Is(err, ErrDamaged) {
		err = nil
	}
	return state.damage, err
}

// restoreAccess is loadAccess, but first replaces a damaged record. The state has the damage that it has removed.
func (c *Catalog) restoreAccess(ctx context.Context, known Record) (accessState, error) {
	for {
		state, err := c.loadAccess(ctx, known)
		if err != nil || state.damage == nil {
			return state, err
		}
		if _, err := QuarantineObject(ctx, c.store, AccessKey); err != nil {
			return state, err
		}
		// The revision stays, so that a proxy which knows a later version restores that in turn.
		state.latest.etag, err = c.write(ctx, accessLocation, state.latest.record, state.latest.etag)
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return state, err
		}
	}
}

// storeAccessShadow makes the shadow of state as recent as its record.
func (c *Catalog) storeAccessShadow(ctx context.Context, state accessState) error {
	if !isOlder(state.shadow.record, state.latest.record) {
		return nil
	}
	_, err := c.writeShadow(ctx, accessLocation, state.latest.record, state.shadow)
	return err
}

// RepairAccess makes the record and its shadow hold the latest intact version. It returns the damage that it has
// removed from the record, or nil.
func (c *Catalog) RepairAccess(ctx context.Context, known *seguepb.AccessRecord) (*Damage, error) {
	state, err := c.restoreAccess(ctx, known)
	if err != nil {
		return nil, err
	}
	return state.damage, c.storeAccessShadow(ctx, state)
}

// UpdateAccess applies mutate to the latest intact version, and repeats that after a concurrent change. It returns
// the result once the shadow has it too.
func (c *Catalog) UpdateAccess(
	ctx context.Context, known *seguepb.AccessRecord, mutate func(*seguepb.AccessRecord) error,
) (*seguepb.AccessRecord, error) {
	state, err := c.restoreAccess(ctx, known)
	if err != nil {
		return nil, err
	}
	mutateRecord := func(next Record) error { return mutate(next.(*seguepb.AccessRecord)) }
	state.latest, err = c.swap(ctx, accessLocation, state.latest, 0, mutateRecord)
	if damage, isDamage := errors.AsType[*Damage](err); isDamage {
		// The next call restores the record, so the remedy of a Damage does not apply.
		return nil, fmt.Errorf("%w: %s", ErrOutcomeUnknown, damage.Problem)
	} else if err != nil {
		return nil, err
	}
	return state.latest.record.(*seguepb.AccessRecord), c.storeAccessShadow(ctx, state)
}
