package verify

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// defaultZoneCount gives each of the default three query nodes its own zone.
const defaultZoneCount = 3

// injectZoneLoss kills the nodes of one zone, or cuts them off from every other process.
func (r *run) injectZoneLoss(ctx context.Context, random *rand.Rand) {
	selected := r.drawNodes(random)
	if len(selected) == 0 {
		return
	}
	ids := getIDs(slices.DeleteFunc(r.listNodes(r.config.FaultRoles...), func(node *localcluster.Node) bool {
		return node.Zone != selected[0].Zone
	}))
	r.addEvent("loss of the zone %s", selected[0].Zone)
	if duration := 2*time.Second + drawFaultDuration(random); random.IntN(2) == 0 {
		r.killNodes(ctx, ids, duration)
	} else {
		r.partitionNodes(ctx, ids, emulator.Partition{Inbound: true, Outbound: true}, duration)
	}
}

// injectDelay slows nodes for longer than the leader needs to eject them.
func (r *run) injectDelay(ctx context.Context, random *rand.Rand) {
	delay := drawElement(random, 50*time.Millisecond, 200*time.Millisecond, 600*time.Millisecond)
	duration := drawDuration(random, 5*time.Second, 9*time.Second).Round(time.Millisecond)
	r.partitionNodes(ctx, getIDs(r.drawNodes(random)), emulator.Partition{Delay: delay}, duration)
}
