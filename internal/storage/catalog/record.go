package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// RecordVersion is the format version of every catalog record.
const RecordVersion = 1

var (
	// ErrUnchanged, returned by a mutation function, ends an update successfully without a write.
	ErrUnchanged = errors.New("record unchanged")
	// ErrFenced reports that a coordinator of a later epoch has written the record.
	ErrFenced = errors.New("fenced by a later coordinator epoch")
	// ErrOutcomeUnknown reports a swap that may have been applied, or may be applied later.
	ErrOutcomeUnknown = errors.New("the outcome of the compare-and-swap is unknown")
)

// Record is a mutable object of the catalog. Its header is field 1.
type Record interface {
	proto.Message
	GetHeader() *seguepb.RecordHeader
}

func newRecord(kind format.Kind) Record {
	switch kind {
	case format.KindCluster:
		return &seguepb.ClusterRecord{}
	case format.KindDirectory:
		return &seguepb.Directory{}
	case format.KindCollection:
		return &seguepb.CollectionRecord{}
	case format.KindManifest:
		return &seguepb.Manifest{}
	case format.KindCounter:
		return &seguepb.CounterRecord{}
	}
	return nil
}

// DecodeRecord decodes a stored record of the given kind.
func DecodeRecord(kind format.Kind, data []byte) (Record, error) {
	record := newRecord(kind)
	if record == nil {
		return nil, format.NewCorruptError(kind, "not a catalog record")
	}
	payload, err := format.Open(kind, RecordVersion, data)
	if err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(payload, record); err != nil {
		return nil, format.NewCorruptError(kind, "%v", err)
	}
	return record, nil
}

// storedRecord is a record with the ETag that it was read or written with. An absent object is an
// empty record with an empty ETag.
type storedRecord struct {
	record Record
	etag   string
}

// location names a record.
type location struct {
	key  string
	kind format.Kind
	// collectionID is 0 outside collections. shardID is set for a manifest.
	collectionID uint64
	shardID      uint32
}

func (l location) locateShadow() location {
	l.key = ShadowsPrefix + l.key
	return l
}

// load reads a record. With objstore.ErrNotFound and format.ErrCorrupt it returns an empty record, which a
// swap can replace.
func (c *Catalog) load(ctx context.Context, at location) (storedRecord, error) {
	data, etag, err := objstore.Read(ctx, c.store, at.key)
	var record Record
	if err == nil {
		record, err = DecodeRecord(at.kind, data)
	}
	if err != nil {
		return storedRecord{newRecord(at.kind), etag}, fmt.Errorf("%s: %w", at.key, err)
	}
	return storedRecord{record, etag}, nil
}

// loadOrEmpty is load for a record that its first update creates.
func (c *Catalog) loadOrEmpty(ctx context.Context, at location) (storedRecord, error) {
	stored, err := c.load(ctx, at)
	if errors.Is(err, objstore.ErrNotFound) {
		return stored, nil
	}
	return stored, err
}

// swap applies mutate to a copy of current and stores it, reloading and repeating after a conflict.
// A nonzero epoch is stored in the header and fences earlier epochs. It returns the latest state that
// it knows, also with an error.
func (c *Catalog) swap(ctx context.Context, at location, current storedRecord, epoch uint64, mutate func(Record) error) (storedRecord, error) {
	for {
		header := current.record.GetHeader()
		if epoch != 0 && header.GetEpoch() > epoch {
			return current, fmt.Errorf("%s has epoch %d, above %d: %w", at.key, header.GetEpoch(), epoch, ErrFenced)
		}
		next := proto.CloneOf(current.record)
		if err := mutate(next); errors.Is(err, ErrUnchanged) {
			return current, nil
		} else if err != nil {
			return current, err
		}
		// The revision and the nonce make the content, and so the ETag, differ from every other version.
		nextHeader := &seguepb.RecordHeader{
			Revision: header.GetRevision() + 1, Nonce: rand.Uint64(), Epoch: max(epoch, header.GetEpoch(), next.GetHeader().GetEpoch()),
		}
		message := next.ProtoReflect()
		message.Set(message.Descriptor().Fields().ByNumber(1), protoreflect.ValueOfMessage(nextHeader.ProtoReflect()))
		data, err := proto.MarshalOptions{}.MarshalAppend(format.NewObject(0), next)
		if err != nil {
			return current, fmt.Errorf("encode %s: %w", at.key, err)
		}
		etag, err := objstore.Write(ctx, c.store, at.key, format.Seal(at.kind, RecordVersion, data), objstore.PutOptions{IfMatch: current.etag})
		if err == nil {
			return storedRecord{next, etag}, nil
		}
		if errors.Is(err, objstore.ErrPreconditionFailed) {
			var reloaded storedRecord
			if reloaded, err = c.loadOrEmpty(ctx, at); err == nil {
				current = reloaded
				continue
			}
		}
		return current, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
}
