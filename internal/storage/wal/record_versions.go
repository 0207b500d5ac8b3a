package wal

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// After a downgrade, no log may accept a newer record from a client that has missed it. An owner of d58eb88 or cb30d00
// would. So unless an owner states that it checks, the client reads the gate after it has a token of that owner's term.
// No other term accepts the token, and a later downgrade cannot pass that owner's barrier.
// See journal/bugs/bug-2826-paused-proxy-after-downgrade.md.

// minRecordVersion is admitted by every gate.
const minRecordVersion format.Version = 1

// versionChecks has the terms whose tokens a client may use.
type versionChecks struct {
	// terms maps a term's nonce to whether its owner checks versions. Otherwise a read of the gate has followed its start.
	terms     sync.Map
	gateReads batcher[struct{}]
}

// observeStatus accepts nil.
func (v *versionChecks) observeStatus(status *seguepb.AppendStatus) {
	if !status.GetChecksVersions() {
		return
	}
	if _, isKnown := v.terms.Load(status.GetToken().GetTerm()); !isKnown {
		v.terms.Store(status.GetToken().GetTerm(), true)
	}
}

func (r *Request) hasVersionAbove(version format.Version) bool {
	return slices.ContainsFunc(r.Records, func(record Record) bool { return record.Version > version })
}

// isVersionChecked reports whether request may be sent without checkVersion.
func (c *Client) isVersionChecked(request *Request) bool {
	// Neither a dry run nor an attempt without a term is logged.
	if c.config.RefreshGate == nil || request.dryRunToken != nil || request.token.GetTerm() == 0 ||
		request.PaddingVersion <= minRecordVersion && !request.hasVersionAbove(minRecordVersion) {
		return true
	}
	isCheckedByOwner, isKnown := c.versions.terms.Load(request.token.GetTerm())
	if !isKnown || isCheckedByOwner.(bool) {
		return isKnown
	}
	maxVersion := c.config.GetMaxRecordVersion()
	return request.PaddingVersion <= maxVersion && !request.hasVersionAbove(maxVersion)
}

// checkVersion does what an owner that checks versions does: it lowers the padding, or returns ErrVersionRefused.
func (c *Client) checkVersion(ctx context.Context, request *Request) error {
	if c.isVersionChecked(request) {
		return nil
	}
	if _, err := c.versions.gateReads.getResult(ctx); err != nil {
		return request.wrapFailure(fmt.Errorf("%w: read the gate: %w", ErrNotLogged, err))
	}
	c.versions.terms.LoadOrStore(request.token.GetTerm(), false)
	maxVersion := c.config.GetMaxRecordVersion()
	if request.PaddingVersion = min(request.PaddingVersion, maxVersion); request.hasVersionAbove(maxVersion) {
		return ErrVersionRefused
	}
	return nil
}

func (c *Client) refreshGate() (struct{}, error) {
	ctx, cancel := context.WithTimeout(c.ctx, controlTimeout)
	defer cancel()
	return struct{}{}, c.config.RefreshGate(ctx)
}
