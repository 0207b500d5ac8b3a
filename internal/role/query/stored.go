package query

import (
	"fmt"

	"github.com/segue-db/segue/internal/base/memory"
)

// Stored rows may take 1/storedMemoryDivisor of the heap that loads may fill. The rest is for the unflushed rows, and
// for the writes that precede the refusal.
const storedMemoryDivisor = 2

// checkStoredRows returns why the writes of some replicas must be refused, if more stored rows could keep the node from
// loading its replicas after a restart. It omits the replicas within an equal share of the limit.
func checkStoredRows(replicas map[replicaKey]*replica, budget *memory.Budget) map[replicaKey]error {
	var retainedBytes, temporaryBytes int64
	for _, held := range replicas {
		demand := held.getMemoryDemand()
		retainedBytes, temporaryBytes = retainedBytes+demand.RetainedBytes, max(temporaryBytes, demand.TemporaryBytes)
	}
	limitBytes := budget.GetHeapLimitBytes(memory.Required) / storedMemoryDivisor
	if retainedBytes+temporaryBytes <= limitBytes {
		return nil
	}
	err := fmt.Errorf("%w for more writes: the stored rows need %d MiB, and a memory limit of %d MiB allows %d MiB",
		memory.ErrExhausted, (retainedBytes+temporaryBytes)>>20+1, budget.GetLimitBytes()>>20, limitBytes>>20)
	errorsByKey := map[replicaKey]error{}
	for key, held := range replicas {
		demand := held.getMemoryDemand()
		if (demand.RetainedBytes+demand.TemporaryBytes)*int64(len(replicas)) > limitBytes {
			errorsByKey[key] = err
		}
	}
	return errorsByKey
}
