package ivf

// MaxLoadedVectors bounds the hits of one call of VectorLoader.LoadVectors.
const MaxLoadedVectors = 32

// VectorLoader reads the vectors of several rows from a disk at once.
type VectorLoader interface {
	// LoadVectors sets an entry of vectors, which is parallel to hits, to a verified copy that is valid until its next
	// call. It leaves the entry nil if the search must read the Source.
	LoadVectors(hits []Hit, vectors [][]byte)
}

// loadVectors sets the vectors that the query's Loader copies.
func (s *Searcher) loadVectors(finalists []finalist) {
	hits := s.loadedHits[:0]
	for index := range finalists {
		if finalists[index].vector == nil {
			hits = append(hits, finalists[index].Hit)
		}
	}
	vectors := s.loadedVectors[:len(hits)]
	defer clear(vectors)
	s.query.Loader.LoadVectors(hits, vectors)
	for index := range finalists {
		if next := &finalists[index]; next.vector == nil {
			if next.vector, vectors = vectors[0], vectors[1:]; next.vector != nil {
				s.statistics.ExactRows++
			}
		}
	}
}
