# UNL-33: a key set without keys removed no key

- **State:** fixed
- **Test:** `TestRemovalOfTheLastKeyRevokesItsIdentities` in `internal/auth`

Found by an independent model reviewer. A provider that removed its only key answered `{"keys": []}`. That counted as an error page, so the removed key stayed valid.

Only an answer without the member `keys` is an error page now. As for any removal, a second answer must confirm it. `TestOutageOfTheProviderIsTransient` used the empty set as
an outage, and now uses such a page. Single tokens and peer certificates still cannot be revoked, which would be a feature.
