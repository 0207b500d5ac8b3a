package shard

const IterationIdleTimeout, IterationSweepPeriod = iterationIdleTimeout, iterationSweepPeriod

// CountReferences returns the number of references to the view's set of files.
func (v *View) CountReferences() int64 { return v.files.references.Load() }

// CountOpenFiles returns how many of the view's files some view still refers to.
func (v *View) CountOpenFiles() (fileCount int) {
	for _, file := range v.files.byKey {
		if file.references.Load() > 0 {
			fileCount++
		}
	}
	return fileCount
}

// PeekView returns the current view without a reference.
func (r *Replica) PeekView() *View { return r.view.Load() }

// SweepIterations runs the periodic eviction at once.
func (r *Replica) SweepIterations() { r.config.Views.sweepViews() }

// GetRemovalCutoff returns the write time below which the view has no row.
func (v *View) GetRemovalCutoff() int64 { return v.definition.GetRowRemoval().GetCutoffUnixMs() }
