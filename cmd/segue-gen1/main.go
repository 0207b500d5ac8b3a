// Command segue-gen1 is the generation 1 server. It links no codec of a later generation.
package main

import (
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev1"
	"github.com/segue-db/segue/internal/server"
)

func main() {
	server.Main(server.Binary{
		Name:       "segue-gen1",
		Generation: 1,
		Codecs: codec.Set{
			Segments:   format.Codecs[segment.Codec]{segmentv1.Codec{}},
			Records:    format.Codecs[record.Codec]{recordv1.Codec{}},
			Indexes:    format.Codecs[index.Codec]{indexv1.Codec{}},
			Tombstones: format.Codecs[tombstone.Codec]{tombstonev1.Codec{}},
		},
		Roles: map[string][]string{
			"proxy":       {node.CapabilityProxy},
			"coordinator": {node.CapabilityCoordinate},
			"query":       {node.CapabilityQuery},
			"data":        {node.CapabilityLog, node.CapabilityFlush, node.CapabilityCompact},
			"index":       {node.CapabilityIndex},
		},
	})
}
