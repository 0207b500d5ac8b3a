// Package wal implements the write logs in the bucket. A Server owns the logs that are assigned to
// its node; a Client appends to, follows, reads and trims any log. docs/internals/log.md states the protocol.
//
// Every sequence bound is exclusive, and the first sequence is 1.
package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// MaxAppendBytes bounds the record bytes of one Append.
	MaxAppendBytes = 128 << 20
	// MaxMessageBytes bounds the messages of the Log service. The gRPC server must accept this size.
	MaxMessageBytes = 192 << 20
	// MaxStaleness is the age below which a read index permits a read that is not strong.
	MaxStaleness = 4 * time.Second

	firstSequence = 1
)

var (
	// ErrNotLogged reports that no log has accepted, or will accept, the records of an Append.
	ErrNotLogged = errors.New("an append attempt failed")
	// ErrBackpressure is an ErrNotLogged: the log has too many unflushed or queued bytes, or one of its shards
	// has lagging replicas.
	ErrBackpressure = fmt.Errorf("%w: backpressure", ErrNotLogged)
	// ErrNoOwner is an ErrNotLogged: no active owner was reachable before the timeout.
	ErrNoOwner = fmt.Errorf("%w: no active log owner", ErrNotLogged)
	// ErrCollectionDropped is an ErrNotLogged: a record's collection is dropped, or has lost Request.CollectionName.
	ErrCollectionDropped = fmt.Errorf("%w: collection is dropped or has another name", ErrNotLogged)
	// ErrSchemaOutdated is an ErrNotLogged: the collection's schema has a later epoch than Request.SchemaEpoch.
	ErrSchemaOutdated = fmt.Errorf("%w: the collection's schema has changed", ErrNotLogged)
	// ErrInvalidRecords is an ErrNotLogged: the records are malformed or exceed a limit.
	ErrInvalidRecords = fmt.Errorf("%w: invalid records", ErrNotLogged)
	// ErrRequestIDsLost is an ErrNotLogged: the owner cannot tell whether the request is a resend.
	ErrRequestIDsLost = fmt.Errorf("%w: a chunk or archive with the IDs of earlier requests is lost or corrupt, so "+
		"writes that may be resends are refused for up to %s, or until `seguectl repair --yes`",
		ErrNotLogged, ResendWindow)
	// ErrOutcomeUnknown reports that the records of an Append are logged once or not at all.
	ErrOutcomeUnknown = errors.New("write outcome is unknown")
	// ErrTrimmed matches every TrimmedError.
	ErrTrimmed = errors.New("log sequence is trimmed")
)

// TrimmedError reports that a read needs a chunk below the trim point.
type TrimmedError struct {
	Log       uint32
	Sequence  uint64
	TrimPoint uint64
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("log %d: sequence %d is below trim point %d", e.Log, e.Sequence, e.TrimPoint)
}

// Unwrap returns ErrTrimmed.
func (e *TrimmedError) Unwrap() error { return ErrTrimmed }

// Record is an encoded mutation to append. The log does not interpret Data.
type Record struct {
	CollectionID uint64
	// Range contains the key hash of every row.
	Range    *seguepb.HashRange
	RowCount int
	Version  format.Version
	Data     []byte
}

// Selector selects the records of one collection whose hash range overlaps Range. A selected record
// can have rows outside Range.
type Selector struct {
	Log          uint32
	CollectionID uint64
	Range        *seguepb.HashRange
}

// Entry is a logged record. Row i is at Position plus i.
type Entry struct {
	Position schema.Position
	RowCount int
	Version  format.Version
	// Data is read-only, and may be retained.
	Data []byte
}

// Batch has every selected record from the previous batch's EndSequence up to its own, in position
// order. Entries is empty if only the end has advanced.
type Batch struct {
	Entries     []Entry
	EndSequence uint64
	// fenceSequence is that of the fence of the owner that has sent the batch, or of the last fence in a batch from the
	// bucket. It may be 0.
	fenceSequence uint64
}

// Clock returns the time since a fixed origin. It must advance while the host is suspended.
type Clock func() time.Duration
