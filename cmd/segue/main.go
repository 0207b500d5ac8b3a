// Command segue is the generation 2 server. It reads the formats of generations 1 and 2.
package main

import (
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/server"
)

func main() {
	server.Main(server.Binary{
		Name:       "segue",
		Generation: 2,
		Codecs:     allcodecs.NewSet(),
		Roles: map[string][]string{
			"proxy":       {node.CapabilityProxy},
			"coordinator": {node.CapabilityCoordinate},
			"query":       {node.CapabilityQuery},
			"stream":      {node.CapabilityLog, node.CapabilityFlush},
			"data":        {node.CapabilityCompact, node.CapabilityIndex},
		},
	})
}
