package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// PruneOptions selects the backups to delete.
type PruneOptions struct {
	Names []string
	// KeepCount, if positive, also selects each backup that precedes the last KeepCount complete ones of its cluster.
	KeepCount int
	// BreaksLock states that no other prune is running, and no creation either if the location refuses the lock.
	BreaksLock bool
}

// PruneResult describes what PruneBackups has deleted.
type PruneResult struct {
	Names     []string
	FileCount int
	SizeBytes uint64
}

// PruneBackups deletes the selected backups, and then every file that no other backup has.
func (l *Location) PruneBackups(ctx context.Context, options PruneOptions) (result PruneResult, err error) {
	var lockKeys []string
	if options.BreaksLock {
		err = l.breakLock(ctx)
	}
	if err == nil {
		lockKeys, err = l.acquireLock(ctx)
	}
	defer func() {
		if errors.Is(err, errNotRetired) {
			err = fmt.Errorf("%w; the lock remains until `seguectl backup prune --break-lock`", err)
		} else {
			err = errors.Join(err, l.releaseLock(ctx, lockKeys))
		}
	}()
	if options.BreaksLock && errors.Is(err, errLockRefused) && ctx.Err() == nil {
		l.reportNotice("continuing without the lock, which the location refuses")
	} else if err != nil {
		return result, err
	}
	summaries, err := l.ListBackups(ctx)
	if err != nil {
		return result, err
	}
	selected, err := selectBackups(summaries, options)
	if err != nil {
		return result, err
	}
	for _, summary := range selected {
		if err := l.deleteOrRetire(ctx, summary.key); err != nil {
			return result, err
		}
		result.Names = append(result.Names, summary.Name)
	}
	return result, l.deleteUnusedFiles(ctx, &result)
}

func selectBackups(summaries []Summary, options PruneOptions) (selected []Summary, err error) {
	for _, name := range options.Names {
		if !slices.ContainsFunc(summaries, func(summary Summary) bool { return summary.Name == name }) {
			return nil, fmt.Errorf("the location has no backup %q", name)
		}
	}
	keptCounts := map[string]int{}
	for _, summary := range slices.Backward(summaries) {
		switch {
		case slices.Contains(options.Names, summary.Name),
			options.KeepCount > 0 && keptCounts[summary.ClusterID] >= options.KeepCount:
			selected = append(selected, summary)
		case summary.State == StateComplete:
			keptCounts[summary.ClusterID]++
		}
	}
	return selected, nil
}

// deleteUnusedFiles lists the backups again, since a creation may have finished before its descriptor was deleted.
func (l *Location) deleteUnusedFiles(ctx context.Context, result *PruneResult) error {
	sizes, err := l.listSizes(ctx, filesPrefix)
	if err != nil {
		return err
	}
	summaries, err := l.ListBackups(ctx)
	if err != nil {
		return err
	}
	for _, summary := range summaries {
		if summary.State == StateDamaged {
			return fmt.Errorf("no file was deleted, because %s is %w and its files are unknown; prune %q too",
				summary.key, ErrDamaged, summary.Name)
		}
		for _, file := range summary.files {
			delete(sizes, file.formatLocationKey())
		}
	}
	// A symbolic link may lead to a directory that also has files of other programs.
	maps.DeleteFunc(sizes, func(key string, _ uint64) bool { return !fileKeyPattern.MatchString(key) })
	for _, sizeBytes := range sizes {
		result.FileCount, result.SizeBytes = result.FileCount+1, result.SizeBytes+sizeBytes
	}
	return l.deleteOrRetire(ctx, slices.Sorted(maps.Keys(sizes))...)
}
