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
	case format.KindNameHistory:
		return &seguepb.NameHistory{}
	case format.KindCallHistory:
		return &seguepb.CallHistory{}
	case format.KindAccess:
		return &seguepb.AccessRecord{}
	case format.KindLogOwners:
		return &seguepb.LogOwners{}
	}
	return nil
}

// DecodeRecord decodes a stored record of the given kind.
func DecodeRecord(kind format.Kind, data []byte) (Record, error) {
	record := newRecord(kind)
	if record == nil {
		return nil, format.NewCorruptError(kind, "not a catalog record")
	}
	payload, err := format.OpenInRange(kind, recordVersions, data)
	if err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(payload, record); err != nil {
		return nil, format.NewCorruptError(kind, "%v", err)
	}
	return record, nil
}

// EncodeRecord returns the stored form of a record of the given kind.
func EncodeRecord(kind format.Kind, record Record) ([]byte, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(format.NewObject(0), record)
	if err != nil {
		return nil, err
	}
	return format.Seal(kind, selectRecordVersion(record), data), nil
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
	var record Record
	_, etag, err := ReadAndDecode(ctx, c.store, at.key, func(data []byte) (err error) {
		record, err = DecodeRecord(at.kind, data)
		return err
	})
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
// it knows, also with an error. It returns a *Damage if a conflict shows that current is lost.
func (c *Catalog) swap(
	ctx context.Context,
	at location,
	current storedRecord,
	epoch uint64,
	mutate func(Record) error,
) (storedRecord, error) {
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
		setHeader(next, &seguepb.RecordHeader{
			Revision: max(header.GetRevision(), next.GetHeader().GetRevision()) + 1,
			Nonce:    rand.Uint64(),
			Epoch:    max(epoch, header.GetEpoch(), next.GetHeader().GetEpoch()),
		})
		etag, err := c.write(ctx, at, next, current.etag)
		if err == nil {
			return storedRecord{next, etag}, nil
		}
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return current, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		reloaded, err := c.load(ctx, at)
		if err != nil && !IsUnreadable(err) {
			return current, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		damage := findDamage(at, reloaded.record, err, current.record)
		// A store may reject the creation of a record while a concurrent one is incomplete.
		if damage != nil && (!damage.Missing || header != nil) {
			return storedRecord{current.record, reloaded.etag}, damage
		}
		current = reloaded
	}
}

func setHeader(record Record, header *seguepb.RecordHeader) {
	message := record.ProtoReflect()
	message.Set(message.Descriptor().Fields().ByNumber(1), protoreflect.ValueOfMessage(header.ProtoReflect()))
}

// write stores record if the object has etag, or is absent for an empty etag.
func (c *Catalog) write(ctx context.Context, at location, record Record, etag string) (newETag string, err error) {
	data, err := EncodeRecord(at.kind, record)
	if err != nil {
		return "", fmt.Errorf("encode %s: %w", at.key, err)
	}
	return objstore.Write(ctx, c.store, at.key, data, objstore.PutOptions{IfMatch: etag})
}
