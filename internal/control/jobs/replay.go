package jobs

import (
	"errors"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

var errNoReplayWorker = errors.New(
	"every node that flushes runs a release before 0.7.0, which would store rows twice; " +
		"restart one of them on this release, and repeat the repair",
)

// buildRequest selects only the workers that know each field of task. It fails if every worker lacks one.
func (p *Pool) buildRequest(capability string, task *seguepb.Task) (WorkerRequest, error) {
	request := WorkerRequest{Capability: capability, Inputs: task.GetInputs()}
	if !task.GetFlush().GetOmitsStoredRows() {
		return request, nil
	}
	acceptedIDs := map[string]bool{}
	for _, worker := range p.ListWorkers(capability) {
		// The field and that feature are of the same release.
		if feature.Set(worker.Registration.GetFeatures()).Contains(feature.RetainedViews) {
			acceptedIDs[worker.Registration.GetId()] = true
		}
	}
	if len(acceptedIDs) == 0 && p.HasWorker(capability) {
		return request, errNoReplayWorker
	}
	request.Accepts = func(nodeID string) bool { return acceptedIDs[nodeID] }
	return request, nil
}
