# A stranger with a thousand addresses
