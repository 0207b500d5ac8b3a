package gate

import (
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
)

// CheckLowerBound returns ErrRefused for a binary that has dropped codecs which the cluster still needs: it must
// write the current formats, and read the oldest ones outside snapshots. Admit checks the upper bound.
func CheckLowerBound(cluster *seguepb.ClusterRecord, node *seguepb.NodeRegistration) error {
	if generation := GetWriteGeneration(cluster.GetGate()); !CanWriteGeneration(node, generation) {
		return fmt.Errorf("%w: this binary is generation %d and cannot write generation %d, which the cluster writes; "+
			"first upgrade with a binary that can", ErrRefused, node.GetGeneration(), generation)
	}
	if generation := cluster.GetConvertedGeneration(); !CanReadGeneration(node, generation) {
		return fmt.Errorf("%w: this binary is generation %d and cannot read generation %d, of which files may remain; "+
			"wait for the end of the conversion", ErrRefused, node.GetGeneration(), generation)
	}
	return nil
}
