package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestUnreadableDirectoryOfThePlanRefusesNoRepair(t *testing.T) {
	plan := []*seguepb.Damage{{Key: "segment", LosesData: true}}
	directory := t.TempDir()
	preview := repairPreview(filepath.Join(directory, "plan"))
	require.NoError(t, preview.storePlan(nil))
	require.ErrorIs(t, preview.checkPlan(plan), errUnpreviewedLoss)
	require.NoError(t, os.Chmod(directory, 0))
	defer func() { require.NoError(t, os.Chmod(directory, 0o700)) }()

	// The thread ends with its locked goroutine, and so does its loss of root's permissions.
	results := make(chan error)
	go func() {
		runtime.LockOSThread()
		const unprivilegedUserID = 65534
		_ = syscall.Setfsuid(unprivilegedUserID)
		_, readError := os.ReadFile(string(preview))
		results <- readError
		results <- preview.checkPlan(plan)
	}()
	readError, checkError := <-results, <-results
	require.ErrorIs(t, readError, fs.ErrPermission)
	require.NoError(t, checkError)
}
