package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

var errUnpreviewedLoss = errors.New("a remedy WITH LOSS was not in the last plan that this account has printed; " +
	"nothing was changed; read the remedies before you pass --yes again")

// repairPreview is the path of the last plan that this account has printed for one cluster, or "" if it has no cache
// directory. The leader cannot keep that plan, because it cannot tell the callers apart.
type repairPreview string

func locateRepairPreview(clusterID string) repairPreview {
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return repairPreview(filepath.Join(directory, "segue", "repair-"+url.PathEscape(clusterID)))
}

func (p repairPreview) storePlan(plan []*seguepb.Damage) error {
	if p == "" {
		return errors.New("the account has no cache directory")
	}
	data, err := proto.Marshal(&seguepb.RepairResult{Remaining: plan})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(string(p)), 0o700); err != nil {
		return err
	}
	if err = os.WriteFile(string(p), data, 0o600); err != nil {
		// An empty file is a plan without a loss.
		p.removePlan()
	}
	return err
}

// removePlan follows a complete repair. A plan that remains only causes a refusal.
func (p repairPreview) removePlan() { _ = os.Remove(string(p)) }

// checkPlan returns errUnpreviewedLoss if plan has a loss that the stored plan lacks. Without a stored plan, --yes is
// the consent to any.
func (p repairPreview) checkPlan(plan []*seguepb.Damage) error {
	data, err := os.ReadFile(string(p))
	// An account cannot have stored a plan where it has no permission.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	previewed := &seguepb.RepairResult{}
	if err == nil {
		err = proto.Unmarshal(data, previewed)
	}
	if err != nil {
		return fmt.Errorf("read the last plan from %s: %w; nothing was changed", p, err)
	}
	for _, damage := range plan {
		isPreviewed := slices.ContainsFunc(previewed.GetRemaining(), func(printed *seguepb.Damage) bool {
			// The entry of a failed remedy ends with its error.
			return printed.GetLosesData() && printed.GetKey() == damage.GetKey() &&
				printed.GetProblem() == damage.GetProblem() && strings.HasPrefix(printed.GetRemedy(), damage.GetRemedy())
		})
		if damage.GetLosesData() && !isPreviewed {
			return errUnpreviewedLoss
		}
	}
	return nil
}
