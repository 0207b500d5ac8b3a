package proxy

import (
	"context"

	"github.com/segue-db/segue/internal/model/column"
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

// applyEffort sets the efforts of r.search. Search.effort stays 0, which is the default, while a replica lacks feature.SearchEffort.
func (r *read) applyEffort() {
	if effort := r.selectEffort(); effort != ivf.DefaultEffort && r.admittedRoute.hasFeatures(feature.SearchEffort) {
		r.search.Effort = uint32(effort)
		r.requiredFeatures |= feature.SearchEffort
	}
	if r.classCount > 1 {
		for index := range r.difficultEfforts {
			r.difficultEfforts[index] = byte(r.classes[index+1].effort)
		}
		r.search.DifficultEfforts = r.difficultEfforts[:]
	}
}

// measureDifficulties sets difficulties if the search has a class for each difficulty range and the codebook is loaded.
// The nodes select the efforts by their own measurement, so the hits do not depend on that.
func (r *read) measureDifficulties(ctx context.Context) {
	if r.difficulties = nil; r.classCount <= 1 {
		return
	}
	vectors := column.Cast[float32](r.search.Vectors)
	dimension := len(vectors) / r.queryCount
	for _, entry := range r.admittedRoute.codebooks {
		codebook := entry.findRankable(r.search, dimension)
		if codebook == nil {
			continue
		}
		difficulties := r.difficultyBuffer[:0]
		for index := range r.queryCount {
			if index%64 == 63 && ctx.Err() != nil {
				return
			}
			var probes []byte
			if r.search.CodebookId == entry.reference.GetId() && index < len(r.search.Probes) {
				probes = r.search.Probes[index]
			}
			difficulties = append(
				difficulties,
				codebook.MeasureDifficulty(vectors[index*dimension:][:dimension], probes),
			)
		}
		r.difficulties = difficulties
		return
	}
}
