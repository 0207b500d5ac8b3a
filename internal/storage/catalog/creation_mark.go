package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// creationMarkAttribute is in a collection's record until the directory has the collection's name. It is a digest of
// the collection's ID, the creating leader's epoch and the files that the collection began with. So it has no effect
// in a copy of the record, after a flush of rows, or once a leader that ignores it may have acknowledged a repetition.
const creationMarkAttribute = "catalog.creating"

// maxLateCreationAge is in epochs.
const maxLateCreationAge = 16

func computeCreationMark(collectionID, epoch uint64, contents map[uint32]*seguepb.ShardContents) []byte {
	digest := sha256.New()
	fmt.Fprintln(digest, collectionID, epoch)
	for _, shardID := range slices.Sorted(maps.Keys(contents)) {
		for _, file := range ListFiles(contents[shardID]) {
			fmt.Fprintln(digest, file.GetKey())
		}
	}
	return digest.Sum(nil)
}

func (c *Creation) setMark(record *seguepb.CollectionRecord, contents map[uint32]*seguepb.ShardContents) {
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	record.Attributes[creationMarkAttribute] = computeCreationMark(c.ID, c.mirror.Epoch(), contents)
}

// CompleteCreation clears the mark of the collection with name, if its creation has failed after the directory had
// got that name. Clients can use such a collection, so no later leader may purge it.
func (m *Mirror) CompleteCreation(ctx context.Context, name string) error {
	collectionID := m.GetDirectory().GetCollections()[name]
	if !IsReservedName(name) && hasCreationMark(m.GetCollection(collectionID)) && m.CheckIntact(collectionID) == nil {
		return m.clearCreationMark(ctx, collectionID)
	}
	return nil
}

func hasCreationMark(record *seguepb.CollectionRecord) bool {
	return record.GetAttributes()[creationMarkAttribute] != nil
}

func (m *Mirror) clearCreationMark(ctx context.Context, collectionID uint64) error {
	_, err := m.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		if !hasCreationMark(record) {
			return ErrUnchanged
		}
		delete(record.Attributes, creationMarkAttribute)
		return nil
	})
	return err
}

// IsCreationInterrupted reports whether the previous leader began a collection that the directory had lost, did not
// acknowledge it, and whether the collection still has only its first files. The log may have rows of it.
func (m *Mirror) IsCreationInterrupted(directory *seguepb.Directory, collectionID uint64) bool {
	return m.isUnacknowledgedCreation(directory, collectionID, m.Epoch()-1)
}

// isUnacknowledgedCreation is IsCreationInterrupted for the leader of epoch.
func (m *Mirror) isUnacknowledgedCreation(directory *seguepb.Directory, collectionID, epoch uint64) bool {
	record, contents := m.GetCollection(collectionID), map[uint32]*seguepb.ShardContents{}
	for _, shard := range record.GetShards() {
		manifest := m.GetManifest(collectionID, shard.GetId())
		if manifest == nil || len(manifest.GetSnapshots()) > 0 {
			return false
		}
		contents[shard.GetId()] = manifest.GetContents()
	}
	return directory.GetCollections()[FormatReservedName(collectionID, "")] == collectionID && !HasUndropMark(record) &&
		bytes.Equal(record.GetAttributes()[creationMarkAttribute], computeCreationMark(collectionID, epoch, contents))
}

// AdvanceLateCreation raises the flush sequences of an unacknowledged creation to the trim points, and reports whether
// one was lower. A deposed leader's objects can arrive after later leaders have trimmed, which they do only without a
// collection that has no objects, and so no rows.
func (m *Mirror) AdvanceLateCreation(ctx context.Context, collectionID uint64) (isAdvanced bool, err error) {
	isUnacknowledged := false
	for age := uint64(1); age < min(m.Epoch(), maxLateCreationAge+1) && !isUnacknowledged; age++ {
		isUnacknowledged = m.isUnacknowledgedCreation(m.GetDirectory(), collectionID, m.Epoch()-age)
	}
	if !isUnacknowledged {
		return false, nil
	}
	for _, shard := range m.GetCollection(collectionID).GetShards() {
		_, err := m.UpdateManifest(ctx, collectionID, shard.GetId(), func(manifest *seguepb.Manifest) error {
			trimPoint := m.GetTrimPoint(shard.GetLog())
			if manifest.GetContents() == nil || max(manifest.GetContents().GetFlushSequence(), 1) >= trimPoint {
				return ErrUnchanged
			}
			manifest.Contents.FlushSequence, isAdvanced = trimPoint, true
			return nil
		})
		if err != nil {
			return isAdvanced, err
		}
	}
	return isAdvanced, nil
}

// PurgeInterruptedCreation hands a collection to garbage collection if IsCreationInterrupted. The caller has flushed it.
func (m *Mirror) PurgeInterruptedCreation(ctx context.Context, collectionID uint64) error {
	_, err := m.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		if !m.IsCreationInterrupted(directory, collectionID) {
			return ErrUnchanged
		}
		delete(directory.Collections, FormatReservedName(collectionID, ""))
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, collectionID)
		return nil
	})
	return err
}
