package executor

import (
	"sync"

	"github.com/segue-db/segue/api/seguepb"
)

const maxPooledResponseBytes = 64 << 10

// responsePool holds empty responses whose slices keep their capacity.
var responsePool = sync.Pool{New: func() any { return &seguepb.ReadResponse{} }}

// ReleaseResponse lets Execute reuse the memory of one of its responses. Calling it is optional.
func ReleaseResponse(response *seguepb.ReadResponse) {
	retainedBytes := 4 * (cap(response.Distances) + cap(response.DistanceResiduals) + cap(response.HitCounts))
	for _, data := range response.Columns[:cap(response.Columns)] {
		retainedBytes += cap(data.GetData()) + 4*cap(data.GetOffsets())
	}
	if retainedBytes <= maxPooledResponseBytes {
		*response = seguepb.ReadResponse{
			Ranges:            response.Ranges[:0],
			Columns:           response.Columns[:0],
			Distances:         response.Distances[:0],
			HitCounts:         response.HitCounts[:0],
			DistanceResiduals: response.DistanceResiduals[:0],
		}
		responsePool.Put(response)
	}
}
