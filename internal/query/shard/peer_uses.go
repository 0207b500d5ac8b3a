package shard

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// The replicas of a collection share which columns searches use, so that a new replica makes those resident before
// it is complete. See journal/search/restart-cost.md.
const (
	residentColumn = seguepb.FilterStructure_FILTER_STRUCTURE_RESIDENT_COLUMN
	// A shared use time is a multiple of useTimeStep, so that it rarely changes a directive.
	useTimeStep = 2 * time.Minute
	// sharedUseTimeout is the time from a shared use time to the expiry of its use.
	sharedUseTimeout = 10 * time.Minute
)

// SetSharedUses sets the uses that the coordinator has from all nodes.
func (r *Replica) SetSharedUses(shared *seguepb.FilterUses) { r.sharedUses.Store(shared) }

// getPeerUseTime returns at most the time at which a search of any node has last used a field.
func (r *Replica) getPeerUseTime(fieldID uint32) time.Time {
	for _, use := range r.sharedUses.Load().GetUses() {
		if use.GetStructure() == residentColumn && use.GetFieldId() == fieldID {
			return time.Unix(use.GetExpiryUnixSeconds(), 0).Add(-sharedUseTimeout)
		}
	}
	return time.Time{}
}

// ListUnsharedUses returns the searched columns that SetSharedUses has not received, or only with an earlier expiry.
func (r *Replica) ListUnsharedUses() (unshared []*seguepb.FilterUse) {
	view, isLoaded := r.AcquireView()
	if !isLoaded {
		return nil
	}
	defer view.Release()
	for columnIndex, values := range view.GetUnflushedPart().Table.Columns {
		useTime := view.getUseTime(columnIndex).Truncate(useTimeStep)
		if time.Since(useTime) < sharedUseTimeout && useTime.After(r.getPeerUseTime(values.FieldID)) {
			unshared = append(unshared, &seguepb.FilterUse{
				Structure: residentColumn, FieldId: values.FieldID,
				ExpiryUnixSeconds: useTime.Add(sharedUseTimeout).Unix(),
			})
		}
	}
	return unshared
}
