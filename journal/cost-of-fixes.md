# What the fixes after 0.2.0 cost
