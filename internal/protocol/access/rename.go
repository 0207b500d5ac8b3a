package access

import (
	"context"
	"fmt"
	"slices"
)

// CheckRename returns ErrDenied if the user of ctx would gain a privilege on a collection that moves from source to target,
// since a grant belongs to the name. A user who may grant privileges gains nothing.
func CheckRename(ctx context.Context, source, target Scope) error {
	c := findCaller(ctx)
	if c == nil || c.userName == "" {
		return nil
	}
	// Another proxy may just have stored a grant on target.
	if err := c.guard.reloadRules(ctx); err != nil {
		return err
	}
	if c.withPrivilege("ManageOwnership").isPermitted(someScope) {
		return nil
	}
	for _, privilege := range slices.Concat(groups["CollectionAdmin"], []Privilege{"CreateCollection", "DropCollection"}) {
		if holder := c.withPrivilege(privilege); holder.isPermitted(target) && !holder.isPermitted(source) {
			return fmt.Errorf(
				"%w, and would gain it by the new name %q",
				holder.newDeniedError(source),
				target.Collection,
			)
		}
	}
	return nil
}
