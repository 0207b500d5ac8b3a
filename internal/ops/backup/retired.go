package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// A DELETE that has failed may still be applied at any later time. Its key is retired: no later backup uses it.

// deletionBatchSize bounds the keys that an outage retires.
const deletionBatchSize = 1000

// errNotRetired reports a DELETE with an unknown outcome whose key a later backup could use.
var errNotRetired = errors.New("cannot record a DELETE with an unknown outcome")

// retireKeys continues for releaseTimeout after ctx has ended.
func (l *Location) retireKeys(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	ctx, cancel := newReleaseContext(ctx)
	defer cancel()
	if err := l.createObject(ctx, retiredPrefix+rand.Text(), []byte(strings.Join(keys, "\n"))); err != nil {
		return fmt.Errorf("%w: %w", errNotRetired, err)
	}
	return nil
}

// readRetiredKeys returns, for each retired key, the key of the object that lists it.
func (l *Location) readRetiredKeys(ctx context.Context) (map[string]string, error) {
	sizes, err := l.listSizes(ctx, retiredPrefix)
	if err != nil {
		return nil, err
	}
	retired := map[string]string{}
	for listKey := range sizes {
		data, err := l.readObject(ctx, listKey)
		if err != nil {
			return nil, err
		}
		for key := range strings.SplitSeq(string(data), "\n") {
			retired[key] = listKey
		}
	}
	return retired, nil
}

// deleteOrRetire deletes objects whose keys a later backup could use. It retires a key before it repeats its DELETE,
// so each DELETE in transit is that of a retired key, or of an object that still exists.
func (l *Location) deleteOrRetire(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, deletionBatchSize) {
		var mutex sync.Mutex
		var failedKeys []string
		err := runForKeys(batch, func(key string) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := l.store.Delete(ctx, l.prefix+key)
			if err == nil || errors.Is(err, objstore.ErrRejected) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			failedKeys = append(failedKeys, key)
			return nil
		})
		if err := errors.Join(err, l.retireKeys(ctx, failedKeys)); err != nil {
			return err
		}
		if err := runForKeys(failedKeys, func(key string) error { return l.deleteObject(ctx, key) }); err != nil {
			return err
		}
	}
	return nil
}

// runForKeys cancels no call after the failure of another, which would leave its outcome unknown.
func runForKeys(keys []string, action func(key string) error) error {
	var group errgroup.Group
	group.SetLimit(recordConcurrency)
	for _, key := range keys {
		group.Go(func() error { return action(key) })
	}
	return group.Wait()
}

// avoidRetiredKeys gives each file its first key that is not retired.
func (d *descriptor) avoidRetiredKeys(retired map[string]string) {
	for index := range d.Files {
		for retired[d.Files[index].formatLocationKey()] != "" {
			d.Files[index].CopyNumber++
			d.Version = copyNumberVersion
		}
	}
}
