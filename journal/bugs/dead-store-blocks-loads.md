# Uploads to a silent store hold up those to healthy stores

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** With four uploads waiting for a paused store, a PUT of one triple to another store got 504.
- **Cause.** All uploads of a gateway share one lane of four, and keep their places while they wait for replicas.
- **Fix.** Each store has a lane of four uploads. A store's only upload then runs at once; further ones share a lane of five, which bounds the gateway's memory and which one dead store cannot fill.
- **Test.** `LoadsBesideDeadStoreTest`
- **Notes.** An upload's store is told from `graph=` or `store=`, so one that names its graphs only in its body or path counts as the first store's. With two stores dead, a healthy store's second upload at a time may still wait.
- **Cost.** A gateway may run five uploads and one more for each store, where it ran four.
