package worker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// openUnnoticedWriter opens the only file of the cache for writing. It first ends the cache's lease, so that
// the writes act like the faults of a disk.
func (f *fixture) openUnnoticedWriter() *os.File {
	paths, err := filepath.Glob(filepath.Join(f.cacheDirectory, "*"))
	require.NoError(f.t, err)
	require.Len(f.t, paths, 1)
	var expected unix.Stat_t
	require.NoError(f.t, unix.Stat(paths[0], &expected))
	for descriptor := range 4096 {
		var actual unix.Stat_t
		if unix.Fstat(descriptor, &actual) == nil && actual.Dev == expected.Dev && actual.Ino == expected.Ino {
			_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
		}
	}
	writer, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(f.t, err)
	return writer
}

func TestTaskCommitsNoBytesThatChangedInTheCache(t *testing.T) {
	for name, damage := range map[string]func(*os.File, int64) error{
		"zeroed vectors": func(file *os.File, sizeBytes int64) error {
			_, err := file.WriteAt(make([]byte, 4096), sizeBytes/2)
			return err
		},
		"truncation": func(file *os.File, _ int64) error { return file.Truncate(0) },
	} {
		for _, operation := range []string{"rewrite", "copy"} {
			t.Run(name+"/"+operation, func(t *testing.T) {
				f := newFixture(t, 1, columnartest.NewSmallSchema(64))
				f.template.WriteGeneration = 2
				f.appendRecord(record.Insert, 2000, distinctKeyCount)
				reference := f.commitFlush().GetSegments()[0].GetFiles()[0]
				// The task shares this mapping, which has passed its first verification.
				file, err := f.worker.env.Cache.Open(t.Context(), reference, nil)
				require.NoError(t, err)
				defer file.Close()
				writer := f.openUnnoticedWriter()
				require.NoError(t, damage(writer, int64(reference.GetSizeBytes())))
				require.NoError(t, writer.Close())

				task := f.newRewriteTask()
				if operation == "copy" {
					task.Operation = &seguepb.Task_Copy{
						Copy: &seguepb.CopyTask{Files: []*seguepb.FileReference{reference}},
					}
				}
				_, err = f.worker.RunTask(t.Context(), task)
				require.ErrorIs(t, err, filecache.ErrDamaged)
				require.Equal(t, codes.Unavailable, status.Code(err))
				f.commitRewrite(0)
				f.requireModelRows()
			})
		}
	}
}
