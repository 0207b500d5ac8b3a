# BUG-2836: the figures of 0.6.0 came from a commit outside the history

**Finder.** A review of the measurements, by a model.

**Cause.** They were measured on a build whose stopping rule and generator were then removed.

**Fix, in part.** The manual has `headline` of [two commits of main](../measurements/cost-of-fixes-in-0.9.0.md#the-release-090), and `overload` of 0.8.0. `shop` and the other scenarios were not measured again, and the manual says which builds they are from.
