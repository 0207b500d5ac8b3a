// Command generation4 is a server of a generation that exists only in tests. It shows the whole cost of
// a generation: its codecs, a row of format.Generations and a main package.
package main

import (
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv2"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev2"
	"github.com/segue-db/segue/internal/server"
)

func main() {
	// The index and tombstone formats stay at version 2, and no codec of version 1 is linked.
	format.Generations[4] = format.Versions{
		format.KindSegment:   3,
		format.KindRecord:    3,
		format.KindIndex:     2,
		format.KindTombstone: 2,
	}
	server.Main(server.Binary{
		Name:       "generation4",
		Generation: 4,
		Codecs: codec.Set{
			Segments:   format.Codecs[segment.Codec]{segmentv2.Codec{}, segmentCodec{}},
			Records:    format.Codecs[record.Codec]{recordv2.Codec{}, recordCodec{}},
			Indexes:    format.Codecs[index.Codec]{indexv2.Codec{}},
			Tombstones: format.Codecs[tombstone.Codec]{tombstonev2.Codec{}},
		},
		Roles: map[string][]string{
			"proxy":       {node.CapabilityProxy},
			"coordinator": {node.CapabilityCoordinate},
			"query":       {node.CapabilityQuery},
			"stream":      {node.CapabilityLog, node.CapabilityFlush},
			"data":        {node.CapabilityCompact, node.CapabilityIndex},
		},
	})
}
