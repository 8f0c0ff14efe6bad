# An outdated definition broke a group's listing, and its error named hidden tags

Found by an independent tester (a model), area `access`, on 0.4.0.

## How it showed

Once `ANY(booking:{today} TO booking:2027-01-10)` had ended, the listing of definitions failed for every group that could read its name. With an early `today`, a count of a hidden definition quoted its bounds.

## Cause

`VisibleDefinitions` validated each definition to find its operands, and let the error for descending bounds escape.

## Fix

Visibility takes the operands from a parse that accepts any bounds. That also covers definitions whose ranges a later release refuses.

## Test

`VisibleDefinitionsTest`.
