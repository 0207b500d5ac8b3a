// Package codec groups the codecs that a binary links.
package codec

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/tombstone"
)

// Set lists the codecs of each kind that differs between generations.
type Set struct {
	Segments   format.Codecs[segment.Codec]
	Records    format.Codecs[record.Codec]
	Indexes    format.Codecs[index.Codec]
	Tombstones format.Codecs[tombstone.Codec]
}

// GetRanges returns, by kind name, the versions that the set reads and writes.
func (s Set) GetRanges() map[string]*seguepb.VersionRange {
	ranges := map[string]*seguepb.VersionRange{}
	for kind, versions := range map[format.Kind]format.Range{
		format.KindSegment: s.Segments.Range(), format.KindRecord: s.Records.Range(),
		format.KindIndex: s.Indexes.Range(), format.KindTombstone: s.Tombstones.Range(),
	} {
		ranges[kind.String()] = &seguepb.VersionRange{Min: versions.Min, Max: versions.Max}
	}
	return ranges
}
