// Command segue is the generation 2 server. It reads the formats of generations 1 and 2.
package main

import (
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	indexv1 "github.com/segue-db/segue/internal/format/index/v1"
	indexv2 "github.com/segue-db/segue/internal/format/index/v2"
	"github.com/segue-db/segue/internal/format/record"
	recordv1 "github.com/segue-db/segue/internal/format/record/v1"
	recordv2 "github.com/segue-db/segue/internal/format/record/v2"
	"github.com/segue-db/segue/internal/format/segment"
	segmentv1 "github.com/segue-db/segue/internal/format/segment/v1"
	segmentv2 "github.com/segue-db/segue/internal/format/segment/v2"
	"github.com/segue-db/segue/internal/format/tombstone"
	tombstonev1 "github.com/segue-db/segue/internal/format/tombstone/v1"
	tombstonev2 "github.com/segue-db/segue/internal/format/tombstone/v2"
	"github.com/segue-db/segue/internal/node"
	"github.com/segue-db/segue/internal/server"
)

func main() {
	server.Main(server.Binary{
		Name:       "segue",
		Generation: 2,
		Codecs: codec.Set{
			Segments:   format.Codecs[segment.Codec]{segmentv1.Codec{}, segmentv2.Codec{}},
			Records:    format.Codecs[record.Codec]{recordv1.Codec{}, recordv2.Codec{}},
			Indexes:    format.Codecs[index.Codec]{indexv1.Codec{}, indexv2.Codec{}},
			Tombstones: format.Codecs[tombstone.Codec]{tombstonev1.Codec{}, tombstonev2.Codec{}},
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
