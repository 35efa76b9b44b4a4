# Six billion edges

**The question.** No machine at hand holds a whole copy of 34 GB, so gateways form groups. Do builds of 20 GB finish, how many queries are left to the stores, and do 15,000 a second stay within 40 ms?
One machine has neither the disk for 400 GiB of replicas nor the memory for several such copies.
