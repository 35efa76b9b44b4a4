# A backup that had lost its settings, a base or its changes verified as whole

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** Without the file `origin`, `--verify` and `restore` exited 0, and a `--no-copy` store was copied into gateways.
- **Cause.** No file named `origin`, the later bases or a `changes` folder, and backups without them are valid.
- **Fix.** The file `contents` lists them. `--verify` requires all, and a restore or a standby requires the origin and the newest chain. A new format of the manifest was rejected: 0.6.0 could not read it, and a base is never rewritten, so it could not name later ones.
- **Left.** A folder that only 0.6.0 has written cannot be told from one of 0.4.0 once its origin is gone, since their other files are alike. It gets a notice, and a gap in the bases' numbers is an error. One run of the new `backup` gives it the list.
- **Test.** `TravellingSettingsTest.aCopyThatLacksAPartIsNotWhole`.
