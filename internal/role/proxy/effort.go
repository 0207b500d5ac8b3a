package proxy

import (
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/search/ivf"
)

// selectEffort returns the effort of an approximate search.
func (r *read) selectEffort() ivf.Effort {
	if r.effort != 0 {
		return r.effort
	}
	return r.selectCalibratedEffort()
}

// applyEffort sets Search.effort. It stays 0, which is the default, while a replica lacks feature.SearchEffort.
func (r *read) applyEffort() {
	if effort := r.selectEffort(); effort != ivf.DefaultEffort && r.admittedRoute.hasFeatures(feature.SearchEffort) {
		r.search.Effort = uint32(effort)
		r.requiredFeatures |= feature.SearchEffort
	}
}
