// Command segue is the generation 3 server. It reads and writes the formats of generations 1 to 3.
package main

import (
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/server"
)

func main() {
	server.Main(server.Binary{
		Name:       "segue",
		Generation: 3,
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
