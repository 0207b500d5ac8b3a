package filecache

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// Opener maps verified files. Cache and Group implement it.
type Opener interface {
	Open(ctx context.Context, reference *seguepb.FileReference, pacer objstore.Pacer) (*File, error)
}

// Group is the open files of one user, such as a replica or a task. Damage to one of them fails the group
// permanently, because the user may have derived data from the damaged bytes. It is safe for concurrent use.
type Group struct {
	opener   Opener
	onDamage func(error)
	damage   atomic.Pointer[error]
	// cold is nil until the first Open.
	cold atomic.Pointer[coldState]

	mutex sync.Mutex
	files map[*File]bool
}

// NewGroup returns an empty group. onDamage, which may be nil, runs in a new goroutine when the group fails.
func NewGroup(opener Opener, onDamage func(error)) *Group {
	return &Group{opener: opener, onDamage: onDamage, files: map[*File]bool{}}
}

// Open is Cache.Open. The file belongs to the group until it is closed.
func (g *Group) Open(ctx context.Context, reference *seguepb.FileReference, pacer objstore.Pacer) (*File, error) {
	file, err := g.opener.Open(ctx, reference, pacer)
	if err != nil {
		return nil, err
	}
	g.addFile(file)
	return file, nil
}

func (g *Group) addFile(file *File) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.files[file] = true
	g.cold.Store(&file.entry.cache.cold)
	stopWatching := context.AfterFunc(file.entry.intact, func() { g.recordDamage(context.Cause(file.entry.intact)) })
	closeFile := file.release
	file.release = func() {
		stopWatching()
		g.mutex.Lock()
		delete(g.files, file)
		g.mutex.Unlock()
		closeFile()
	}
}

func (g *Group) recordDamage(err error) {
	if g.damage.CompareAndSwap(nil, &err) && g.onDamage != nil {
		go g.onDamage(err)
	}
}

// GetDamage returns ErrDamaged if the group has failed, and otherwise nil.
func (g *Group) GetDamage() error {
	if err := g.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// VerifyFiles reads every open file now. If it returns nil, the files still have their original bytes.
func (g *Group) VerifyFiles(ctx context.Context) error {
	return g.checkEntries(func(opened *entry) error {
		return opened.verifyMappings(ctx, func(ctx context.Context, _ int) error { return ctx.Err() })
	})
}

// checkEntries stops at the first error or damage.
func (g *Group) checkEntries(check func(*entry) error) error {
	g.mutex.Lock()
	var entries []*entry
	for file := range g.files {
		entries = append(entries, file.entry)
	}
	g.mutex.Unlock()
	for _, opened := range entries {
		if g.GetDamage() != nil || !opened.tryAcquire() {
			continue
		}
		err := check(opened)
		opened.release()
		if damage := context.Cause(opened.intact); damage != nil {
			g.recordDamage(damage)
		} else if err != nil {
			return err
		}
	}
	return g.GetDamage()
}

// RunGuarded runs job, which reads the files of groups on the calling goroutine. It returns ErrDamaged instead of
// job's result if a group has failed. An unreadable page, or a runtime panic while a file is damaged, fails its
// group instead of the process. Any other panic continues.
func RunGuarded(job func() error, groups ...*Group) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		for _, group := range groups {
			if failure, isRuntimeError := cause.(runtime.Error); isRuntimeError {
				group.findDamage(failure)
			}
			if damage := group.GetDamage(); damage != nil {
				err = damage
				return
			}
		}
		if cause != nil {
			panic(cause)
		}
	}()
	return job()
}

// findDamage fails the group if one of its files explains failure.
func (g *Group) findDamage(failure runtime.Error) {
	fault, isFault := failure.(memoryFault)
	if isFault {
		// A disk can fail one read and pass the next, so the address is the only reliable evidence.
		_ = g.checkEntries(func(opened *entry) error {
			for _, mapped := range opened.listMappings() {
				if mapped.containsAddress(fault.Addr()) {
					return opened.markDamaged(failure)
				}
			}
			return nil
		})
	}
	_ = g.VerifyFiles(context.Background())
}
