package wal

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// directoryView is an owner's copy of the directory. Its reads are serialized, so it never moves back.
type directoryView struct {
	reads  batcher[struct{}]
	latest atomic.Pointer[directoryIndex]
	// slowTakeoverCount counts the takeovers whose first refresh has failed. Reads have slowReadTimeout meanwhile.
	slowTakeoverCount atomic.Int32
}

// directoryIndex is one immutable revision of the directory.
type directoryIndex struct {
	// names has only the header, the collections, the aliases, the databases and the schema epochs.
	names *seguepb.Directory
	// isWritable has every listed collection, and is false for a dropped one.
	isWritable map[uint64]bool
}

func newDirectoryIndex(directory *seguepb.Directory) *directoryIndex {
	index := &directoryIndex{
		names: &seguepb.Directory{
			Header: directory.GetHeader(), Collections: directory.GetCollections(), Aliases: directory.GetAliases(),
			Databases: directory.GetDatabases(), SchemaEpochs: directory.GetSchemaEpochs(),
		},
		isWritable: make(map[uint64]bool, len(directory.GetCollections())),
	}
	for name, collectionID := range directory.GetCollections() {
		index.isWritable[collectionID] = !catalog.IsReservedName(name)
	}
	return index
}

func (i *directoryIndex) hasName(collectionID uint64, name string) bool {
	return name != "" && (i.names.GetCollections()[name] == collectionID || i.names.GetAliases()[name] == collectionID)
}

// newDirectoryView returns an empty view. Each refresh also calls checkGate.
func newDirectoryView(
	ctx context.Context, records *catalog.Catalog, checkGate func(context.Context) error,
) *directoryView {
	view := &directoryView{}
	view.latest.Store(newDirectoryIndex(nil))
	readDirectory := func(ctx context.Context) error {
		directory, err := records.ReadDirectory(ctx)
		if err == nil {
			view.latest.Store(newDirectoryIndex(directory))
		}
		return err
	}
	view.reads.execute = func() (struct{}, error) {
		timeout := controlTimeout
		if view.slowTakeoverCount.Load() > 0 {
			timeout = slowReadTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return struct{}{}, runAll(ctx, readDirectory, checkGate)
	}
	return view
}

// refresh makes the view and the process's gate at least as new as the bucket was at the call.
func (v *directoryView) refresh(ctx context.Context) error {
	// A read that is in progress precedes that of this call.
	ctx, cancel := context.WithTimeout(ctx, 2*controlTimeout)
	defer cancel()
	return v.waitForRead(ctx)
}

// refreshForTakeover is refresh with retries, which also succeed on a bucket that is slower than controlTimeout.
func (v *directoryView) refreshForTakeover(ctx context.Context) error {
	if v.refresh(ctx) == nil {
		return nil
	}
	v.slowTakeoverCount.Add(1)
	defer v.slowTakeoverCount.Add(-1)
	var damage error
	err := objstore.Retry(ctx, func(ctx context.Context) error {
		err := v.waitForRead(ctx)
		if catalog.IsUnreadable(err) {
			damage, err = err, nil
		}
		return err
	})
	return cmp.Or(damage, err)
}

// applyNewerNames adopts the names of another owner's view, which may be nil, unless this one is as new.
func (v *directoryView) applyNewerNames(names *seguepb.Directory) {
	for current := v.latest.Load(); IsNewerDirectory(names.GetHeader(), current.names.GetHeader()); {
		next := newDirectoryIndex(names)
		if len(names.GetSchemaEpochs()) == 0 {
			// An owner before 0.7.0 sends none.
			next.names.SchemaEpochs = current.names.GetSchemaEpochs()
		}
		v.latest.CompareAndSwap(current, next)
		current = v.latest.Load()
	}
}

func (v *directoryView) waitForRead(ctx context.Context) error {
	_, err := v.reads.getResult(ctx)
	return err
}

// hasCollection reports whether a collection is listed, so that its records are flushed. It may be dropped.
func (v *directoryView) hasCollection(collectionID uint64) bool {
	_, isListed := v.latest.Load().isWritable[collectionID]
	return isListed
}

// acceptsRecords reports whether every record's collection is writable, and has name as its name or alias
// unless name is empty. It does not block. Admission must call it under term.mutex, so that a barrier finds
// every append that an older view has accepted.
func (v *directoryView) acceptsRecords(name string, records []*seguepb.LogRecord) bool {
	index := v.latest.Load()
	for _, record := range records {
		collectionID := record.GetCollectionId()
		if !index.isWritable[collectionID] || name != "" && !index.hasName(collectionID, name) {
			return false
		}
	}
	return true
}

// acceptsSchemaEpoch is like acceptsRecords for the schema with which they were built.
func (v *directoryView) acceptsSchemaEpoch(request *seguepb.AppendIfRequest) bool {
	return len(request.Append.Records) == 0 ||
		request.SchemaEpoch >= v.latest.Load().names.GetSchemaEpochs()[request.CollectionId]
}

// refreshUnlessAccepted precedes admission. It reads the directory if the view would refuse records, because
// the proxy may have a newer one.
func (v *directoryView) refreshUnlessAccepted(ctx context.Context, name string, records []*seguepb.LogRecord) error {
	if v.acceptsRecords(name, records) {
		return nil
	}
	return v.refresh(ctx)
}
